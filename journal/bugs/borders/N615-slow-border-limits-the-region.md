# N615: one slow user-space border limits every VM (open)

**Symptom.** With 10,000 hosts and 48 borders without the fast path, two borders' machines lost 60 to 67% of their CPU time. The region established 240,000 to 830,000 of 2 million connections/s.

**Cause.** Replies arrive through every border, so a host applies the lowest limit, and a congested border does not withdraw itself. That is right if all borders are
overloaded, and wrong if one is slow. The other borders' workers used about 0.4 cores.

**Not fixed.** A congested border could lower its priority while most peers are not congested, as a lossy one does. [N611](N611-slow-path-refuses-the-region.md) covers only borders with the fast path. There is no test.
