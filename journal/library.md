# The installed library

A user's compiler and matcher had to implement the part formats and the digest themselves.

## Shared or static

| option | consequence |
| --- | --- |
| install the modules' static archives | A host needs the development packages of every dependency, and our internal names (`Shape`, `Progress`) can collide with its own. |
| one shared library with a version script | Chosen. A host needs only the three headers. The modules must be position-independent. |

The command still links the modules statically, so it loads no further library. Both call `store_parts`, `minimize_in_process`,
`read_part` and `PartWriter`. jemalloc and the logger belong to the command; the engine's one log message became a callback.

The modules' symbols are hidden, so that position-independent code calls them directly. Its cost to the command was not measured
by itself.

## Cancellation

Throwing from the progress callback would have needed no change, but verification reports nothing between its start and its end.
A stop request instead aborts the ranks' barrier, as a failed rank does, so it takes effect at the next exchange.

## What failed

Debian's static Abseil is not position-independent, so the first link failed. The library links the shared Abseil.
