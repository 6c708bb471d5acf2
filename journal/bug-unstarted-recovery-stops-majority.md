# An abandoned recovery briefly stops the majority

Open, without a test. Found by a tester, which is a model. The survivor's first start made the other etcd members exit in 6 of 8 trials. They restarted by themselves.

**Likely cause.** The survivor receives the view during its recovery, and so skips its wait.

**Fix.** None has been tried. The wait would have to hold until the histories are compared.
