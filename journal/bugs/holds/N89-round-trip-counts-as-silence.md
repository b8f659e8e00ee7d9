# N89: a round trip above 40 ms between borders counted as silence

**Found by** a model that compared the code with commit 967fd65, which has the same fix.

**Cause.** Eight unanswered probes, 5 ms apart, made a peer silent, and its next answer revoked the notice. On a congested
network each flap sent two datagrams to every host.

**Fix.** Probes within the smoothed round trip, of at most 80 ms, do not count. After a burst of four false alarms, the
probe interval doubles, up to 40 ms, and halves every 10 s. Revocations after a failure shorter than 500 ms have the same
budget; beyond it a notice expires.

**Cost.** Detection takes one round trip longer, and up to 400 ms after congestion. The agents' own probes take 250 ms.

**Tests.** In `PathMonitorTest`: `RoundTripOf60MillisecondsIsNoSilence`, `CongestionCausesFewNoticesAndDetectionRecoversAfterIt`,
`JitteryRoundTripOf35MillisecondsCausesNoFalseAlarmAndFewProbes` and `FlappingBorderCausesFewNotices`.
