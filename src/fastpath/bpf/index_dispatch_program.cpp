// The program of a tcx link with LinkTarget::checks_index.

#include "fastpath/bpf/index_dispatch.h"
#include "fastpath/bpf/kernel.h"

using namespace blocknat::fastpath;

BLOCKNAT_BPF_MAP(target_program, BPF_MAP_TYPE_PROG_ARRAY, uint32_t, 1, 0);

BLOCKNAT_TC_PROGRAM int blocknat_index(__sk_buff* context) {
  if (context->ifindex == kIndexPlaceholder) {
    jump_to_program(*context, target_program, 0);
  }
  return kContinue;
}
