# W19: a DNS port is reused while queries are unanswered

**Found by** an independent tester, a model. With over 255 outstanding queries, or one duplicated answer, slow answers reached other
sockets of the VM.

**Cause.** The flow only counted queries and answers, and the count saturated at 255 and then fell again.

**Fix.** The words that TCP uses for sequence numbers hold the IDs of up to five unanswered queries. The port is free only when both
the count and the IDs say so. A flow with more queries than either can hold lasts until its idle timeout. A sum of the IDs would have no
limit, but cannot tell which query is unanswered, and an attempt that loses its commit would add an ID twice. A marker in each word
keeps the arbitrary values in an earlier release's flows from counting as IDs, so the layout is unchanged.

**Cost.** A socket that has over five different queries outstanding, or whose answers have other IDs, keeps its one port for `udp_timeout`.

**Tests.** `UnansweredTest`, `DnsQueryTest`.
