# A node that is cut off from its peers held its clients

The schedule `coordinator_without_relay` failed once with a stall of 47 s. It blocks the voters' peer ports for one of 11 nodes, which keeps its lease. That node
resigned as coordinator, as it should. But it still accepted uploads and downloads, and each hung until the 20 s timeout of storage before its client moved on.
The history has six transfers of 21 to 31 s. Both clients met that node twice in a row, so no job was there to advance. Which node a client takes is random, so
the schedule usually passed. Whether 0.4.0 does the same was not tested.

A node now refuses transfers at once while its polls of most voters have failed in a row, and it has held its lease throughout. The first version also counted
the failures without a lease, so that four silent voters sufficed after an outage; a reviewing model found that. A node that
reaches the voters but too few holders of a stripe still holds a transfer until the timeout.
