blocknat_add_program(blocknat SUBDIRECTORIES commands DEPENDS
  CLI11::CLI11
  blocknat_api_administration
  blocknat_api_client
  blocknat_status_page
  blocknat_dev
  blocknat_device
  blocknat_install
)
