#include "api/step_scheduler.h"

namespace blocknat::api {
namespace {

constexpr Duration kStepDuration = 4ms;
/// A grant passes through several iterations of the loop, which should not each wait for a step.
constexpr Duration kStepPause = 500us;

}  // namespace

void StepScheduler::start_job(Job job) {
  if (job(get_monotonic_time() + kStepDuration)) {
    return;
  }
  jobs_.push_back(std::move(job));
  if (jobs_.size() == 1) {
    timer_.set_timeout(kStepPause);
  }
}

void StepScheduler::run_next_step() {
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  if (!job(get_monotonic_time() + kStepDuration)) {
    jobs_.push_back(std::move(job));
  }
  if (!jobs_.empty()) {
    timer_.set_timeout(kStepPause);
  }
}

}  // namespace blocknat::api
