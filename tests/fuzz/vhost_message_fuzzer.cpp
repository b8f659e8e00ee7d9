// A front end sends any messages and descriptors, between uses of its rings.

#include <fuzzer/FuzzedDataProvider.h>

#include "tests/vhost_path/frontend.h"

using namespace blocknat;
using namespace blocknat::vhost_path;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  Frontend frontend;
  for (const std::uint32_t ring : {Frontend::kReceiveRing, Frontend::kTransmitRing}) {
    frontend.write_descriptor(ring, 0, {Frontend::kBufferAddress, 10'000});
    frontend.publish_chain(ring, 0);
  }
  Status status = input.ConsumeBool() ? frontend.start_device() : Status();
  while (status && input.remaining_bytes() != 0) {
    const int action = input.ConsumeIntegralInRange(0, 22);
    std::vector<int> descriptors(input.ConsumeIntegralInRange(0, 2));
    for (int& descriptor : descriptors) {
      descriptor = input.PickValueInArray({frontend.memory_file.get(), frontend.kick.get()});
    }
    if (action == 20) {
      frontend.receive_frames();
      frontend.deliver_frame({std::vector<std::uint8_t>(5000)});
    } else if (action == 21) {
      std::ignore = ftruncate(frontend.memory_file.get(), input.ConsumeIntegral<std::uint16_t>());
    } else if (action == 22) {
      frontend.send_bytes(input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(1, 64)),
                          descriptors);
      status = frontend.nic->handle_messages();
    } else {
      std::vector<std::uint64_t> words(input.ConsumeIntegralInRange(0, 9));
      for (std::uint64_t& word : words) {
        word = input.ConsumeBool() ? input.ConsumeIntegral<std::uint64_t>()
                                   : input.ConsumeIntegral<std::uint8_t>();
      }
      status = frontend.send_message(static_cast<MessageType>(action), words, descriptors);
    }
  }
  return 0;
}
