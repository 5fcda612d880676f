#pragma once

#include <cstddef>

namespace stripecast {

// Makes the allocator keep freed media buffers. By default glibc returns them to the kernel, and the next buffer then
// takes a page fault for every 4 KiB. Only the first call has an effect. See journal/buffer-allocation.md.
void RetainFreedMemory();

// Adds `byte_count` bytes of resident memory, in huge pages, to the main thread's heap for good. Call it before
// real-time work starts: in a virtual machine, the first write to a page can block for many milliseconds.
void ReserveHeapMemory(size_t byte_count);

}  // namespace stripecast
