# N501: admission control sustained the overload of a process with many VMs

While it samples, `AdmissionControl` visited every VM twice in each 50 ms, and once more whenever any congested border changed its limit. That was 27% of the time of starved agent
processes with 15,000 VMs each. The backlog after such a pause counted as a reason to keep sampling, so one brief backlog could start a cost that never ended.

It now samples only while a limit or a backlog of 50 ms lasts, reads only the VMs' flow counters, writes limits only if there are any, and applies the borders' changes
at most once between two samples. `AdmissionCostTest` counts the passes. A deployed agent has too few VMs to have been affected.
