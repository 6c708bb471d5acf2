// The configuration of jemalloc. On a virtual machine the first touch of a page costs more than computing on
// it, so freed memory stays in one arena for later phases to reuse, in huge pages. See journal/scaling.md.
#include <jemalloc/jemalloc.h>

const char* malloc_conf =
    "thp:always,narenas:1,oversize_threshold:0,dirty_decay_ms:60000,background_thread:true";
