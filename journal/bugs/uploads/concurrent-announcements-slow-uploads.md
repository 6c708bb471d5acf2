# Hundreds of announced uploads slow each other

Kept as a cost of recording each upload: every upload succeeded. Found by a tester, which is a model. On four loaded cores, 399 piped uploads took 51 and 57 s, against 6 and 8 s with 0.3.0.

**Cause.** Probably the renewals: each takes several confirmed etcd transactions, every 2 s. This was not profiled.

**Fix.** Each request read the records of all uploads, and now reads a few. One run then took 45 s, so that was not the main cause.

**Cost.** None known.
