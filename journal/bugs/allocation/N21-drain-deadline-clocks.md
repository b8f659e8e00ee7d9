# N21: a drain's deadline used two controllers' clocks

- **Found by:** an independent tester, a model.
- **Symptom:** `address drain --deadline 2h`, served by a follower whose wall clock was 3 h behind, reset the flows at
  once.
- **Cause:** The follower turned the duration into a time, and the leader compared that with its own clock.
- **Fix:** The request carries the duration, and the leader computes the deadline.
- **Second case:** The stored deadline is a wall-clock time, so a later leader whose clock was ahead ended the drain early. Leaders now use the
  median of the controllers' clocks (N73).
- **Cost and limits:** A lone controller has no other clock, so a step of its own still moves the deadline.
- **Tests:** `DrainDeadlineTest`, `test_leader_with_a_wrong_clock_uses_the_median_of_the_controllers`. The latter has three controllers, and replaces an
  expected failure with one.
