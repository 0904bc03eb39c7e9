/*
 * Gives PostgreSQL's buffer pool huge pages on a machine that has none reserved. Loaded with
 * LD_PRELOAD, it replaces the one large shared anonymous mapping with an aligned one, and asks the
 * kernel (Linux 6.1 or later) to collapse that. It changes no setting of the machine.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/mman.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/mman.h>

enum { HUGE_PAGE_BYTES = 2 << 20, MIN_POOL_BYTES = 1 << 30, MAX_ATTEMPTS = 4 };

/* The kernel collapses a range only if it has a page already, and may ask for a retry. */
static int collapse_page(char *page) {
  page[0] = 0;
  for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
    if (madvise(page, HUGE_PAGE_BYTES, MADV_COLLAPSE) == 0) {
      return 1;
    }
  }
  return 0;
}

void *mmap(void *hint, size_t bytes, int protection, int flags, int file, off_t offset) {
  __typeof__(mmap) *map_memory = dlsym(RTLD_NEXT, "mmap");
  int kind = flags & (MAP_SHARED | MAP_ANONYMOUS | MAP_HUGETLB);
  if (kind != (MAP_SHARED | MAP_ANONYMOUS) || bytes < MIN_POOL_BYTES) {
    return map_memory(hint, bytes, protection, flags, file, offset);
  }
  char *area = map_memory(NULL, bytes + HUGE_PAGE_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (area == MAP_FAILED) {
    return MAP_FAILED;
  }
  char *pool = area + -(uintptr_t)area % HUGE_PAGE_BYTES;
  if (map_memory(pool, bytes, protection, flags | MAP_FIXED, file, offset) == MAP_FAILED) {
    return MAP_FAILED;
  }
  size_t page_count = bytes / HUGE_PAGE_BYTES;
  size_t collapsed_count = 0;
  for (size_t index = 0; index < page_count; index++) {
    collapsed_count += collapse_page(pool + index * HUGE_PAGE_BYTES);
  }
  fprintf(stderr, "collapsed %zu of %zu huge pages\n", collapsed_count, page_count);
  return pool;
}

void *mmap64(void *hint, size_t bytes, int protection, int flags, int file, off64_t offset) {
  return mmap(hint, bytes, protection, flags, file, offset);
}
