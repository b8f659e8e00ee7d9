// `attach`: labels a guest's device on this hypervisor.

#include "apps/cli/command.h"
#include "apps/cli/output.h"
#include "io/device/guest_label.h"
#include "state/resources/validation.h"

namespace blocknat::cli {

void add_attach_command(CLI::App& app, const GlobalOptions& options) {
  struct Arguments {
    std::string guest_id;
    std::string device_name;
  };
  auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand(
      "attach", "Label a guest's device on this hypervisor, for the VM with its guest_id");
  command.add_option("--guest-id", arguments->guest_id, "The VM's guest_id")
      ->type_name("ID")
      ->required();
  command.add_option("device", arguments->device_name, "The host's end of the guest's interface")
      ->required();
  set_action(command, [&options, arguments]() -> Status {
    BLOCKNAT_RETURN_IF_ERROR(validate_guest_id(arguments->guest_id));
    BLOCKNAT_RETURN_IF_ERROR(label_guest_device(arguments->guest_id, arguments->device_name));
    if (options.is_table_output()) {
      fmt::print("device {} belongs to guest {}\n", arguments->device_name, arguments->guest_id);
    } else {
      print_document(boost::json::object{{"device", arguments->device_name},
                                         {"guest_id", arguments->guest_id}},
                     options.output_format);
    }
    return {};
  });
}

}  // namespace blocknat::cli
