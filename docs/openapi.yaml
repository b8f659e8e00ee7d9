openapi: 3.1.0
info:
  title: blocknat API
  version: '1'
  description: >-
    Every controller serves this API. api.md explains roles, retries and preconditions. A response
    with the header `blocknat-stale` may be out of date or incomplete; another controller may have a
    better one.
servers:
  - url: https://{controller}:7401
    variables: {controller: {default: 127.0.0.1}}
security: [{certificate: []}]

paths:
  /v1/version:
    get:
      operationId: getVersion
      summary: The server's version and the caller's identity
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Version'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/status:
    get:
      operationId: getStatus
      summary: The cluster's health
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ClusterStatus'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/apply:
    post:
      operationId: applyManifest
      summary: Create, update and delete resources, all or nothing
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
        - name: prune
          in: query
          description: Also delete every resource that the manifest does not declare.
          schema: {type: boolean}
        - {name: tenant, in: query, description: "Limits `prune` to this tenant's gateways and VMs.", schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Manifest'}}}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/settings:
    get:
      operationId: getSettings
      summary: Read the region settings
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Settings'}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: putSettings
      summary: Replace the region settings
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Settings'}}}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    patch:
      operationId: patchSettings
      summary: Change some keys
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody: {$ref: '#/components/requestBodies/MergePatch'}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/borders:
    get:
      operationId: listBorders
      summary: List borders in name order
      parameters:
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/page_token'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/BorderList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/borders/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getBorder
      summary: Read a border
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Border'}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: putBorder
      summary: Create or replace a border
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Border'}}}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    patch:
      operationId: patchBorder
      summary: Change some keys
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody: {$ref: '#/components/requestBodies/MergePatch'}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteBorder
      summary: Delete a border if it exists
      parameters:
        - $ref: '#/components/parameters/uid'
        - $ref: '#/components/parameters/generation'
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/hosts:
    get:
      operationId: listHosts
      summary: List hosts in name order
      parameters:
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/page_token'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/HostList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/hosts/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getHost
      summary: Read a host
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Host'}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: putHost
      summary: Create or replace a host
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Host'}}}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    patch:
      operationId: patchHost
      summary: Change some keys
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody: {$ref: '#/components/requestBodies/MergePatch'}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteHost
      summary: Delete a host if it exists
      parameters:
        - $ref: '#/components/parameters/uid'
        - $ref: '#/components/parameters/generation'
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/gateways:
    get:
      operationId: listGateways
      summary: List gateways in name order
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/page_token'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/GatewayList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/gateways/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getGateway
      summary: Read a gateway
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Gateway'}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: putGateway
      summary: Create or replace a gateway
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Gateway'}}}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    patch:
      operationId: patchGateway
      summary: Change some keys
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody: {$ref: '#/components/requestBodies/MergePatch'}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteGateway
      summary: Delete a gateway if it exists
      parameters:
        - $ref: '#/components/parameters/uid'
        - $ref: '#/components/parameters/generation'
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/vms:
    get:
      operationId: listVms
      summary: List VMs in name order
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/gateway'
        - $ref: '#/components/parameters/host'
        - {name: guest_id, in: query, description: "A hypervisor also gets another host's VM that allows migration.", schema: {type: string}}
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/page_token'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/VmList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/vms/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getVm
      summary: Read a VM
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Vm'}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: putVm
      summary: Create or replace a VM
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Vm'}}}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    patch:
      operationId: patchVm
      summary: Change some keys
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody: {$ref: '#/components/requestBodies/MergePatch'}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteVm
      summary: Delete a VM if it exists
      parameters:
        - $ref: '#/components/parameters/uid'
        - $ref: '#/components/parameters/generation'
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/tenants:
    get:
      operationId: listTenants
      summary: List tenants in name order
      parameters:
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/page_token'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/TenantList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/tenants/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getTenant
      summary: Read a tenant
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Tenant'}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: putTenant
      summary: Create or replace a tenant
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Tenant'}}}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    patch:
      operationId: patchTenant
      summary: Change some keys
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody: {$ref: '#/components/requestBodies/MergePatch'}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteTenant
      summary: Delete a tenant if it exists
      parameters:
        - $ref: '#/components/parameters/uid'
        - $ref: '#/components/parameters/generation'
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/vm_limits:
    get:
      operationId: listVmLimits
      summary: List VM limits in name order
      parameters:
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/page_token'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/VmLimitList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/vm_limits/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getVmLimit
      summary: Read a VM limit
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/VmLimit'}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: putVmLimit
      summary: Create or replace a VM limit
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/VmLimit'}}}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    patch:
      operationId: patchVmLimit
      summary: Change some keys
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody: {$ref: '#/components/requestBodies/MergePatch'}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteVmLimit
      summary: Delete a VM limit if it exists
      parameters:
        - $ref: '#/components/parameters/uid'
        - $ref: '#/components/parameters/generation'
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/address_pools:
    get:
      operationId: listAddressPools
      summary: List address pools in name order
      parameters:
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/page_token'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/AddressPoolList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/address_pools/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getAddressPool
      summary: Read an address pool
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/AddressPool'}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: putAddressPool
      summary: Create or replace an address pool
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AddressPool'}}}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    patch:
      operationId: patchAddressPool
      summary: Change some keys
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      requestBody: {$ref: '#/components/requestBodies/MergePatch'}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteAddressPool
      summary: Delete an address pool if it exists
      parameters:
        - $ref: '#/components/parameters/uid'
        - $ref: '#/components/parameters/generation'
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/borders/{name}/drain:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: drainBorder
      summary: Move all traffic to the other borders
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/borders/{name}/undrain:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: undrainBorder
      summary: Return a border to service
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/hosts/{name}/reload:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: reloadHost
      summary: Start a live handover of the host's agent to its installed program and options
      description: Needs the admin role. Returns at once, with the running handover if there is one.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Reload'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: getHostReload
      summary: Get the state of the agent's last live handover
      description: Answers 503 during the handover's pause. A restart of the agent resets the state to `none`.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Reload'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/confirm-down:
    post:
      operationId: confirmBordersDown
      summary: State that borders are powered off now
      description: >-
        Fails if no revocation or removal waits for them, or if one of them is still heard. Deleted borders may be
        confirmed singly and in any number. They must stay off until they have left, and their data must be erased.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/BorderNames'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/BorderNames'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/confirm-down/unlisted:
    post:
      operationId: confirmUnlistedBordersDown
      summary: After a restore, state that every border that the FenceBlocked alert does not name is powered off
      description: Fails unless a restore or a forced cold start waits for the borders' previous states.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/BorderNames'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/zones/{zone}/confirm-down:
    parameters: [{name: zone, in: path, required: true, schema: {type: string}}]
    post:
      operationId: confirmZoneDown
      summary: State that a zone's machines are powered off until the response, and reclaim its hosts' blocks
      description: >-
        Fails with 409 if one of its nodes is still heard, or if the fences are not complete after 10 s. Needs `confirm`
        while VMs are declared there.
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ZoneConfirmation'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/addresses/{address}/drain:
    parameters: [{name: address, in: path, required: true, schema: {type: string}}]
    post:
      operationId: drainAddress
      summary: Stop new flows on an address, and remove it from its gateway when it is idle
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
        - name: deadline
          in: query
          description: When to cut the remaining flows. The default is never.
          schema: {$ref: '#/components/schemas/TimeInput'}
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/addresses/{address}/undrain:
    parameters: [{name: address, in: path, required: true, schema: {type: string}}]
    post:
      operationId: undrainAddress
      summary: Cancel the drain of an address
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/leases:
    get:
      operationId: listLeases
      summary: List leased and revoked blocks by address and port
      parameters:
        - $ref: '#/components/parameters/gateway'
        - $ref: '#/components/parameters/host'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/page_token'
        - name: address
          in: query
          description: Only this public address.
          schema: {$ref: '#/components/schemas/Address'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/LeaseList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/leases/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getLease
      summary: Read a lease
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Lease'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/gateways/{name}/blocks:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getBlockMap
      summary: The state and holder of every block, 8 addresses per page
      parameters:
        - $ref: '#/components/parameters/page_token'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/BlockMapList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/vms/{name}/diagnosis:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: diagnoseVm
      summary: Explain why a VM's connections fail
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Diagnosis'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/flows:
    get:
      operationId: listFlows
      summary: List live flows
      parameters:
        - $ref: '#/components/parameters/vm'
        - $ref: '#/components/parameters/gateway'
        - $ref: '#/components/parameters/host'
        - name: destination
          in: query
          description: PREFIX, PREFIX:PORTS or :PORTS. PREFIX may be an address, and PORTS a range such as 135-139.
          schema: {type: string}
        - name: limit
          in: query
          description: Maximum number of flows.
          schema: {type: integer, minimum: 1, maximum: 10000, default: 200}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/FlowList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/top:
    get:
      operationId: listTopUsers
      summary: The VMs and destinations that use the most ports
      parameters:
        - $ref: '#/components/parameters/vm'
        - $ref: '#/components/parameters/gateway'
        - $ref: '#/components/parameters/host'
        - name: limit
          in: query
          description: Maximum length of each list.
          schema: {type: integer, minimum: 1, maximum: 64, default: 10}
        - name: sort
          in: query
          description: Order of the VMs.
          schema: {enum: [ports, refused, bytes], default: ports}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/TopUsers'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/lookup/{endpoint}:
    parameters: [{name: endpoint, in: path, required: true, schema: {type: string}}]
    get:
      operationId: lookUpEndpoint
      summary: Find the tenant, host and VMs behind a public ADDRESS:PORT
      parameters:
        - name: at
          in: query
          description: The default is now.
          schema: {$ref: '#/components/schemas/TimeInput'}
        - name: tolerance
          in: query
          description: Also match this long before and after `at`. The default is 1s, the limit 10m.
          schema: {$ref: '#/components/schemas/Duration'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/LookupResult'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/addresses/{address}/holders:
    parameters: [{name: address, in: path, required: true, schema: {type: string}}]
    get:
      operationId: listAddressHolders
      summary: List who held any port of a public address in a period
      parameters:
        - name: from
          in: query
          description: The default is 24 hours before `to`.
          schema: {$ref: '#/components/schemas/TimeInput'}
        - name: to
          in: query
          description: Included. The default and the limit is now.
          schema: {$ref: '#/components/schemas/TimeInput'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/HolderList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/usage:
    get:
      operationId: listUsage
      summary: List each gateway's traffic by hour, for the last 90 days
      description: A `tenant` gets only its own. A page ends with a whole hour, and may be empty.
      parameters:
        - name: tenant
          in: query
          description: Only this tenant's gateways.
          schema: {type: string}
        - name: from
          in: query
          description: Rounded down to an hour. The default is 24 hours before `to`.
          schema: {$ref: '#/components/schemas/TimeInput'}
        - name: to
          in: query
          description: Excluded, and rounded up to an hour. The default is now.
          schema: {$ref: '#/components/schemas/TimeInput'}
        - name: limit
          in: query
          description: The page ends with the hour in which it reaches about this many rows.
          schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}
        - $ref: '#/components/parameters/page_token'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/UsageList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/changes:
    get:
      operationId: listChanges
      summary: List resource changes with their actors, newest first
      parameters:
        - name: name
          in: query
          description: Only resources with this name.
          schema: {type: string}
        - name: actor
          in: query
          description: NAME or ROLE/NAME.
          schema: {type: string}
        - name: until
          in: query
          description: Only changes up to this time.
          schema: {$ref: '#/components/schemas/TimeInput'}
        - name: limit
          in: query
          description: Maximum number of changes.
          schema: {type: integer, minimum: 1, maximum: 10000, default: 100}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ChangeList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/changes/{id}/rollback:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    post:
      operationId: rollBackChange
      summary: Restore the previous content of every resource that one request changed
      parameters:
        - name: until
          in: query
          description: Search the history from this time back.
          schema: {$ref: '#/components/schemas/TimeInput'}
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/authority/rotate:
    post:
      operationId: advanceRotation
      summary: Advance the rotation of the certificate authorities by one stage, if that is safe
      parameters:
        - {name: start, in: query, description: Leave the stage `stable`., schema: {type: boolean}}
        - {name: force, in: query, description: 'Do not wait for agents, borders and clients.', schema: {type: boolean}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Rotation'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/authority:
    put:
      operationId: exchangeAuthorities
      summary: Merge the state of a rotation. Only controllers may call it.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/vms/{name}/suspend:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: suspendVm
      summary: End a VM's flows, and refuse new ones
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/vms/{name}/resume:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: resumeVm
      summary: Let a suspended VM connect again
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/vms/{name}/migrate:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: migrateVm
      summary: Declare a VM on another host, and move its flows there
      parameters:
        - {name: host, in: query, required: true, schema: {type: string}, description: The destination.}
        - {name: interface, in: query, schema: {type: string}, description: 'Default: the announced or the current one.'}
        - {name: guest_id, in: query, schema: {type: string}, description: Fail unless this is the VM's.}
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/hosts/{name}/migrate:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: migrateHost
      summary: Declare all VMs of a host on another one, and move their flows there
      parameters:
        - {name: host, in: query, required: true, schema: {type: string}, description: The destination.}
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/vms/{name}/announce-migration:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: announceVmMigration
      summary: Copy a VM's flows to the host on which its guest will run
      parameters:
        - {name: host, in: query, required: true, schema: {type: string}, description: The destination.}
        - {name: interface, in: query, schema: {type: string}, description: 'Default: the announced or the current one.'}
        - {name: guest_id, in: query, schema: {type: string}, description: Fail unless this is the VM's.}
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/vms/{name}/allow-migration:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: allowVmMigration
      summary: Let another hypervisor's credential move a VM to that host
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/vms/{name}/cancel-migration:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: cancelVmMigration
      summary: Undo announce-migration and allow-migration
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/tenants/{name}/suspend:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: suspendTenant
      summary: Suspend all of a tenant's present and future VMs
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/tenants/{name}/resume:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: resumeTenant
      summary: Let a suspended tenant's VMs connect again
      parameters:
        - $ref: '#/components/parameters/dry_run'
        - $ref: '#/components/parameters/confirm'
        - $ref: '#/components/parameters/wait'
      responses:
        '200': {$ref: '#/components/responses/Changed'}
        '202': {$ref: '#/components/responses/WaitTimedOut'}
        default: {$ref: '#/components/responses/Error'}
  /v1/certificates:
    get:
      operationId: listClientCertificates
      summary: List the newest certificate of each client that is not revoked, by expiry
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ClientCertificateList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/tokens:
    post:
      operationId: createJoinToken
      summary: Create a join token for one role and name
      parameters:
        - {name: role, in: query, required: true, schema: {$ref: '#/components/schemas/Role'}}
        - {name: name, in: query, required: true, schema: {type: string}}
        - {name: validity, in: query, schema: {type: string, default: 1h}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/JoinToken'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/join:
    post:
      operationId: joinCluster
      summary: Exchange a join token and a public key for a certificate
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CertificateRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/CertificateResponse'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/renew:
    post:
      operationId: renewCertificate
      summary: Issue a new certificate for the caller's identity
      description: While `/v1/identities` reports `issuer_retiring`, the caller's current key is refused with 409.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CertificateRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/CertificateResponse'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/revoke:
    post:
      operationId: revokeIdentity
      summary: Revoke the current certificates and join tokens of a role and name
      parameters:
        - {name: role, in: query, required: true, schema: {$ref: '#/components/schemas/Role'}}
        - {name: name, in: query, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Identity'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/identities:
    get:
      operationId: listIdentities
      summary: List revocations and controller replacements
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/IdentityList'}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: mergeIdentities
      summary: Merge another controller's list (controllers only)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/IdentityList'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/IdentityList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/controllers/{name}/replace:
    post:
      operationId: replaceController
      summary: Revoke a stopped controller, and optionally change its address
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: address, in: query, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Identity'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/backup:
    get:
      operationId: saveBackup
      summary: Download a backup of the declared resources and leases
      responses:
        '200':
          description: OK
          content: {application/octet-stream: {}}
        default: {$ref: '#/components/responses/Error'}
  /v1/backup/verify:
    post:
      operationId: verifyBackup
      summary: Check a backup and describe its contents
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/BackupSummary'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/restore:
    post:
      operationId: restoreBackup
      summary: Replace the state with a backup, and revoke every block
      parameters:
        - $ref: '#/components/parameters/confirm'
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ColdStart'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/force-cold-start:
    post:
      operationId: forceColdStart
      summary: Continue from the freshest reachable log, and revoke every block
      parameters:
        - $ref: '#/components/parameters/confirm'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ColdStart'}}}
        default: {$ref: '#/components/responses/Error'}

components:
  securitySchemes:
    certificate:
      type: mutualTLS
      description: The certificate's OU is the role and its CN is the name.

  parameters:
    dry_run:
      name: dry_run
      in: query
      description: Return the diff and the number of flows that it would cut, and change nothing.
      schema: {type: boolean}
    confirm:
      name: confirm
      in: query
      description: Allow a change that cuts 1,000 or more live flows, or deletes every border of a region with VMs.
      schema: {type: boolean}
    wait:
      name: wait
      in: query
      description: Wait this long, at most 10m, for the affected nodes to apply the change.
      schema: {$ref: '#/components/schemas/Duration'}
    uid:
      name: uid
      in: query
      description: Precondition.
      schema: {type: integer, minimum: 1}
    generation:
      name: generation
      in: query
      description: Precondition.
      schema: {type: integer, minimum: 1}
    limit:
      name: limit
      in: query
      description: Page size.
      schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
    page_token:
      name: page_token
      in: query
      description: The previous page's `next_page_token`.
      schema: {type: string}
    prefix:
      name: prefix
      in: query
      description: Only names that start with this text.
      schema: {type: string}
    tenant:
      name: tenant
      in: query
      description: Only this tenant.
      schema: {$ref: '#/components/schemas/Name'}
    gateway:
      name: gateway
      in: query
      description: Only this gateway.
      schema: {$ref: '#/components/schemas/Name'}
    host:
      name: host
      in: query
      description: Only this host.
      schema: {$ref: '#/components/schemas/Name'}
    vm:
      name: vm
      in: query
      description: Only this VM.
      schema: {$ref: '#/components/schemas/Name'}

  requestBodies:
    MergePatch:
      required: true
      description: RFC 7396, with the keys of the resource's `put`, and at most 64 KiB.
      content: {application/merge-patch+json: {schema: {type: object}}}
  responses:
    Changed:
      description: The change is committed, or was already in effect, or this was a dry run.
      content: {application/json: {schema: {$ref: '#/components/schemas/ChangeResult'}}}
    WaitTimedOut:
      description: The change is committed, but `pending_nodes` have not applied it yet.
      content: {application/json: {schema: {$ref: '#/components/schemas/ChangeResult'}}}
    Error:
      description: Nothing changed, except that after a 503 the outcome of a write is unknown.
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}

  schemas:
    Role: {enum: [controller, border, agent, admin, orchestrator, viewer, hypervisor, tenant]}
    JoinToken:
      type: object
      required: [token, expires]
      properties:
        token: {type: string}
        expires: {type: string, format: date-time}
    CertificateRequest:
      type: object
      required: [public_key]
      properties:
        token: {type: string, description: Required to join.}
        public_key: {type: string, description: ECDSA P-256 in PEM format.}
        store_public_key: {type: string, description: Required from a controller.}
        saves_authorities: {type: boolean, description: The caller saves `trusted_authorities` as its ca.crt.}
    CertificateResponse:
      type: object
      required: [certificate]
      properties:
        certificate: {type: string}
        store_certificate: {type: string}
        trusted_authorities: {type: string, description: Empty until the first rotation.}
        trusted_store_authorities: {type: string}
        authority_files: {type: object, description: The CA files for a joining controller.}
        bootstrap: {type: boolean, description: The joining controller is a founding member.}
        identities: {type: array, items: {$ref: '#/components/schemas/Identity'}}
    Identity:
      type: object
      required: [role, name, generation]
      properties:
        role: {$ref: '#/components/schemas/Role'}
        name: {type: string}
        generation: {type: integer, description: Lower generations are revoked.}
        addresses: {type: array, items: {type: string}, description: The current address is last.}
        saved_on: {type: array, items: {type: string}, description: Controllers that saved the change.}
        warnings: {type: array, items: {type: string}}
    IdentityList:
      type: object
      required: [identities]
      properties:
        format_version: {const: 1}
        identities: {type: array, items: {$ref: '#/components/schemas/Identity'}}
        time_unix_ms: {type: integer}
        confirmed_time_unix_ms: {type: integer, description: Zero unless a majority of the controllers' clocks gives one.}
        certificate_validity_ms: {type: integer, description: Zero if the controller issues none.}
        trusted_authorities: {type: string, description: Empty until the first rotation.}
        issuer_retiring: {type: boolean, description: The caller must renew its certificate.}
    Rotation:
      type: object
      required: [stage, completed_rotations, waiting_for]
      properties:
        stage: {enum: [stable, trusting, migrating_peers, migrating_controllers]}
        completed_rotations: {type: integer}
        waiting_for: {type: array, items: {type: string}}
    ClientCertificateList:
      type: object
      required: [certificates]
      properties:
        format_version: {const: 1}
        certificates:
          type: array
          items:
            type: object
            required: [role, name, generation, expiry_unix_ms]
            properties:
              role: {$ref: '#/components/schemas/Role'}
              name: {type: string}
              generation: {type: integer}
              authority_number: {type: integer, description: The number of rotations before its issuer.}
              expiry_unix_ms: {type: integer}
    BackupSummary:
      type: object
      required: [created, revision, borders, hosts, gateways, vms, leases]
      properties:
        created: {type: string, format: date-time}
        revision: {$ref: '#/components/schemas/Revision'}
      additionalProperties: {type: integer}
    ColdStart:
      type: object
      required: [started]
      properties:
        started: {const: true}
        history_known:
          type: boolean
          description: False if no quorum had the replaced state. UDP and ICMP then get a probation of at least 10 minutes.
    Name: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
    Address: {type: string, format: ipv4}
    Duration: {type: string, description: 'Numbers with the units d, h, m, s or ms.', examples: [30s, 1m30s]}
    TimeInput:
      type: string
      description: RFC 3339 with a zone, Unix time in seconds, or a duration from now.
    Settings:
      type: object
      additionalProperties: false
      properties:
        kind: {const: settings}
        generation: {type: integer}
        host_timeout: {$ref: '#/components/schemas/Duration', default: 30s}
        egress: {enum: [tunnel, direct], default: tunnel}
        denied_destinations: {$ref: '#/components/schemas/DestinationRules'}
    Border:
      type: object
      additionalProperties: false
      required: [underlay]
      properties:
        kind: {const: border}
        name: {$ref: '#/components/schemas/Name', description: 'Optional only in a PUT.'}
        uid: {type: integer}
        generation: {type: integer}
        underlay: {type: string, description: 'ADDRESS[:PORT]'}
        zone: {$ref: '#/components/schemas/Name', description: 'The availability zone.'}
        status: {$ref: '#/components/schemas/BorderStatus', readOnly: true}
    Host:
      type: object
      additionalProperties: false
      required: [underlay]
      properties:
        kind: {const: host}
        name: {$ref: '#/components/schemas/Name', description: 'Optional only in a PUT.'}
        uid: {type: integer}
        generation: {type: integer}
        underlay: {type: string, description: 'ADDRESS[:PORT]'}
        zone: {$ref: '#/components/schemas/Name', description: 'The availability zone.'}
        status: {$ref: '#/components/schemas/HostStatus', readOnly: true}
    Gateway:
      type: object
      additionalProperties: false
      anyOf: [{required: [addresses]}, {required: [address_pool]}]
      properties:
        kind: {const: gateway}
        name: {$ref: '#/components/schemas/Name', description: 'Optional only in a PUT.'}
        uid: {type: integer}
        generation: {type: integer}
        tenant: {$ref: '#/components/schemas/Name'}
        addresses: {type: array, items: {type: string}, description: 'A request may also list prefixes. With address_pool, it only adds addresses.'}
        address_pool: {$ref: '#/components/schemas/Name'}
        address_count: {type: [integer, string], default: 1, examples: [2, 2-8]}
        block_size: {enum: [16, 32, 64, 128, 256, 512, 1024], default: 64}
        min_ports_per_vm: {type: integer, default: 64}
        max_ports_per_vm: {type: integer, default: 0}
        max_flows_per_vm: {type: integer, default: 0}
        max_connection_rate_per_vm: {type: integer, default: 0}
        max_bandwidth_per_vm: {type: string, description: 'Per second, in kbit, Mbit or Gbit. Absent without a limit.'}
        reuse_delay: {$ref: '#/components/schemas/Duration', default: 60s}
        tcp_established_timeout: {$ref: '#/components/schemas/Duration', default: 7440s}
        stream_reuse_delay: {$ref: '#/components/schemas/Duration', default: 24h}
        tcp_transitory_timeout: {$ref: '#/components/schemas/Duration', default: 60s}
        udp_timeout: {$ref: '#/components/schemas/Duration', default: 120s}
        icmp_timeout: {$ref: '#/components/schemas/Duration', default: 60s}
        flow_log: {type: boolean, default: false}
        mapping: {type: string, enum: [endpoint_dependent, endpoint_independent], default: endpoint_dependent}
        denied_destinations: {$ref: '#/components/schemas/DestinationRules'}
        exempt_destinations: {$ref: '#/components/schemas/DestinationRules'}
        source_rules:
          type: array
          maxItems: 8
          description: Each reserves some of the addresses for its destinations. Not with address_pool.
          items:
            type: object
            additionalProperties: false
            required: [addresses, destinations]
            properties:
              addresses: {type: array, minItems: 1, items: {type: string}, description: A request may also list prefixes.}
              destinations: {$ref: '#/components/schemas/DestinationRules', minItems: 1, maxItems: 32}
        tenant_rules:
          type: object
          additionalProperties: false
          description: A declaration without this key keeps the current rules.
          properties:
            denied_destinations: {$ref: '#/components/schemas/DestinationRules'}
            allowed_destinations: {$ref: '#/components/schemas/DestinationRules', minItems: 1}
        status: {$ref: '#/components/schemas/GatewayStatus', readOnly: true}
    Vm:
      type: object
      additionalProperties: false
      required: [gateway, host, address]
      properties:
        kind: {const: vm}
        name: {$ref: '#/components/schemas/Name', description: 'Optional only in a PUT.'}
        uid: {type: integer}
        generation: {type: integer}
        gateway: {$ref: '#/components/schemas/Name'}
        host: {$ref: '#/components/schemas/Name'}
        address: {$ref: '#/components/schemas/Address'}
        additional_prefixes: {type: array, maxItems: 16, items: {type: string}, examples: [[10.0.0.6, 10.8.0.0/24]]}
        interface: {type: string}
        guest_id: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$'}
        next_hop: {$ref: '#/components/schemas/Address', default: 169.254.1.1}
        status: {$ref: '#/components/schemas/VmUsage', readOnly: true}
    DestinationRules:
      type: array
      maxItems: 64
      items:
        type: object
        additionalProperties: false
        minProperties: 1
        properties:
          address: {type: string, description: An address or a prefix., default: 0.0.0.0/0}
          protocol: {enum: [any, tcp, udp, icmp], default: any}
          ports: {type: [integer, string], examples: [25, 135-139]}
    Tenant:
      type: object
      additionalProperties: false
      properties:
        kind: {const: tenant}
        name: {$ref: '#/components/schemas/Name', description: 'Optional only in a PUT.'}
        uid: {type: integer}
        generation: {type: integer}
        max_gateways: {type: integer, default: 0}
        max_addresses: {type: integer, default: 0}
        max_vms: {type: integer, default: 0}
        max_ports_per_vm: {type: integer, default: 0}
        max_flows_per_vm: {type: integer, default: 0}
        max_connection_rate_per_vm: {type: integer, default: 0}
        max_bandwidth_per_vm: {type: string, description: 'Per second, in kbit, Mbit or Gbit.'}
        status:
          type: object
          readOnly: true
          required: [suspended, gateways, addresses, vms]
          properties:
            suspended: {type: boolean}
            gateways: {type: integer}
            addresses: {type: integer}
            vms: {type: integer}
    VmLimit:
      type: object
      additionalProperties: false
      properties:
        kind: {const: vm_limit}
        name: {type: string, description: "A VM's name or guest_id. Optional only in a PUT."}
        uid: {type: integer}
        generation: {type: integer}
        max_ports: {type: integer, default: 0}
        max_flows: {type: integer, default: 0}
        max_connection_rate: {type: integer, default: 0}
        max_bandwidth: {type: string, description: 'Per second, in kbit, Mbit or Gbit.'}
        status: {type: object, readOnly: true, required: [vms], properties: {vms: {type: array, items: {type: string}}}}
    AddressPool:
      type: object
      additionalProperties: false
      required: [prefixes]
      properties:
        kind: {const: address_pool}
        name: {$ref: '#/components/schemas/Name', description: 'Optional only in a PUT.'}
        uid: {type: integer}
        generation: {type: integer}
        prefixes: {type: array, items: {type: string}, examples: [[203.0.113.0/24]]}
        status:
          type: object
          readOnly: true
          required: [addresses, free_addresses]
          properties:
            addresses: {type: integer}
            free_addresses: {type: integer}
    Deletion:
      type: object
      additionalProperties: false
      required: [kind, name]
      properties:
        kind: {enum: [border, host, gateway, vm, tenant, vm_limit, address_pool]}
        name: {type: string}
        uid: {type: integer}
        generation: {type: integer}
    Manifest:
      type: object
      additionalProperties: false
      properties:
        settings: {$ref: '#/components/schemas/Settings'}
        borders: {type: array, items: {$ref: '#/components/schemas/Border'}}
        hosts: {type: array, items: {$ref: '#/components/schemas/Host'}}
        gateways: {type: array, items: {$ref: '#/components/schemas/Gateway'}}
        vms: {type: array, items: {$ref: '#/components/schemas/Vm'}}
        tenants: {type: array, items: {$ref: '#/components/schemas/Tenant'}}
        vm_limits: {type: array, items: {$ref: '#/components/schemas/VmLimit'}}
        address_pools: {type: array, items: {$ref: '#/components/schemas/AddressPool'}}
        delete: {type: array, items: {$ref: '#/components/schemas/Deletion'}}
    Reload:
      type: object
      additionalProperties: false
      required: [host, id, state, error, version]
      properties:
        host: {$ref: '#/components/schemas/Name'}
        id: {type: string}
        state: {type: string, enum: [none, running, succeeded, failed]}
        error: {type: string, description: Why the previous program continues. Empty unless the state is failed.}
        version: {type: string, description: The version of the running program.}
    BorderNames:
      type: object
      additionalProperties: false
      required: [borders]
      properties:
        borders: {type: array, items: {$ref: '#/components/schemas/Name'}}
    ZoneConfirmation:
      type: object
      required: [zone, borders, hosts, blocks, vms, affected_flows]
      properties:
        zone: {type: string}
        borders: {type: integer}
        hosts: {type: integer}
        blocks: {type: integer, description: The leased and fencing blocks of those hosts.}
        vms: {type: integer, description: The VMs that are still declared on them.}
        affected_flows: {type: integer, description: Those VMs' live flows at their last report.}
    NodeCounts:
      type: object
      required: [total, connected]
      properties:
        total: {type: integer}
        connected: {type: integer}
    BorderStatus:
      type: object
      required: [state, in_sync, drain_requested, lag, last_report_age, applied_sequence, durable_sequence, lease_digest]
      properties:
        state: {enum: [up, down, joining, catching_up, draining, drained]}
        in_sync: {type: boolean}
        condition: {type: string, description: As the border reports it. Empty if unknown.}
        forwarding: {type: boolean}
        detection_time:
          type: [string, 'null']
          description: The longest time after which a router withdraws the border if it falls silent.
        routing:
          type: [object, 'null']
          description: Null unless the border runs with `bird-socket`.
          required: [problems, sessions, announced_prefixes]
          properties:
            problems: {type: array, items: {type: string}}
            announced_prefixes: {type: array, items: {type: string}}
            sessions:
              type: array
              items:
                type: object
                required: [name, neighbor, established, bfd_up]
                properties:
                  name: {type: string}
                  neighbor: {type: string}
                  established: {type: boolean}
                  bfd_up: {type: boolean}
        drain_requested: {type: boolean}
        version: {type: [string, 'null'], description: The node's release. Null until it is heard.}
        bird_config_outdated: {type: boolean}
        lag: {type: [string, 'null'], description: 'Null until the border has reported, like the next three.'}
        last_report_age: {type: [string, 'null']}
        applied_sequence: {type: [integer, 'null']}
        durable_sequence: {type: [integer, 'null']}
        lease_digest: {type: string}
    HostStatus:
      type: object
      required: [state, in_sync, applied_sequence, incarnation, vms, leases, revoked_leases]
      properties:
        state: {enum: [up, isolated, down]}
        in_sync: {type: boolean}
        last_report_age: {type: [string, 'null']}
        last_border_contact_age: {type: [string, 'null']}
        applied_sequence: {type: integer}
        incarnation: {type: integer}
        vms: {type: integer}
        leases: {type: integer}
        revoked_leases: {type: integer}
        version: {type: [string, 'null'], description: The node's release. Null until it is heard.}
    PoolBlocks:
      type: object
      required: [total, leased, free, revoked, floors]
      properties:
        total: {type: integer}
        leased: {type: integer}
        free: {type: integer}
        revoked: {type: integer}
        floors: {type: integer}
    GatewayStatus:
      type: object
      required: [vms, hosts, floor_ports_per_vm, oversubscribed, blocks, addresses]
      properties:
        vms: {type: integer}
        hosts: {type: integer}
        floor_ports_per_vm: {type: integer}
        oversubscribed: {type: boolean}
        suspended: {const: true, description: Present while its tenant is suspended.}
        region_denied_destinations: {$ref: '#/components/schemas/DestinationRules'}
        traffic:
          type: object
          description: The sums of these counters over the gateway's current VMs.
          properties:
            created_flows: {type: integer}
            outbound_bytes: {type: integer}
            inbound_bytes: {type: integer}
            outbound_packets: {type: integer}
            inbound_packets: {type: integer}
        blocks: {$ref: '#/components/schemas/PoolBlocks', description: Of the addresses that no source rule reserves.}
        source_rule_blocks: {type: array, items: {$ref: '#/components/schemas/PoolBlocks'}, description: In the order of source_rules.}
        addresses:
          type: array
          items:
            type: object
            required: [address, state]
            properties:
              address: {type: string}
              state: {enum: [active, draining, pending]}
              used_blocks: {type: integer}
              deadline: {type: string, format: date-time}
    VmUsage:
      type: object
      required: [live_flows, held_tuples, created_flows, refused, refusals]
      properties:
        live_flows: {type: integer}
        held_tuples: {type: integer}
        created_flows: {type: integer}
        outbound_bytes: {type: integer}
        inbound_bytes: {type: integer}
        outbound_packets: {type: integer}
        inbound_packets: {type: integer}
        refused: {type: integer}
        refusals: {type: object, additionalProperties: {type: integer}}
        attachment_id: {type: integer}
        attachment_error: {type: string}
        suspended: {type: boolean, description: The VM or its tenant is suspended.}
        limits: {$ref: '#/components/schemas/VmLimit', description: "The lowest of the VM's, its gateway's and its tenant's."}
        allows_migration: {type: boolean}
        moves:
          type: array
          description: The live migrations whose flows are not yet independent of their source.
          items:
            type: object
            required: [source, destination, phase]
            properties:
              source: {type: string}
              destination: {type: string}
              phase: {type: string, enum: [announced, switched, cancelled, declared, transferred]}
        failed_moves: {$ref: '#/components/schemas/FailedMoves'}
        stale: {type: boolean, description: 'The counters are from an earlier report because the host does not answer, or are 0 because no report has had them.'}
        last_refusal:
          type: object
          description: Only in /v1/top.
          required: [reason, description, age_ms, recent]
          properties:
            reason: {type: string}
            description: {type: string}
            age_ms: {type: integer}
            recent: {type: boolean, description: Within the last minute. `sort=refused` lists such VMs first.}
        refusal_reasons:
          type: array
          description: Only in /v1/top. The reason of the last refusal is first.
          items:
            type: object
            required: [reason, description, count, recent]
            properties:
              reason: {type: string}
              description: {type: string}
              count: {type: integer}
              recent: {type: boolean}
        name: {type: string, description: 'With gateway and host, only in /v1/top.'}
        gateway: {type: string}
        host: {type: string}
    Lease:
      type: object
      required: [id, address, first_port, last_port, state, gateway, host]
      properties:
        id: {type: integer}
        address: {type: string}
        first_port: {type: integer}
        last_port: {type: integer}
        state: {enum: [leased, fencing, quarantined]}
        gateway: {type: [string, 'null']}
        host: {type: [string, 'null']}
        vms:
          type: array
          items: {type: [string, 'null']}
          description: The owner of the block, or of each slice; null if it is gone. Empty for a revoked lease of release 0.1.0.
    BorderList:
      type: object
      required: [borders]
      properties:
        borders: {type: array, items: {$ref: '#/components/schemas/Border'}}
        next_page_token: {type: string}
    HostList:
      type: object
      required: [hosts]
      properties:
        hosts: {type: array, items: {$ref: '#/components/schemas/Host'}}
        next_page_token: {type: string}
    GatewayList:
      type: object
      required: [gateways]
      properties:
        gateways: {type: array, items: {$ref: '#/components/schemas/Gateway'}}
        next_page_token: {type: string}
    VmList:
      type: object
      required: [vms]
      properties:
        vms: {type: array, items: {$ref: '#/components/schemas/Vm'}}
        next_page_token: {type: string}
    TenantList:
      type: object
      required: [tenants]
      properties:
        tenants: {type: array, items: {$ref: '#/components/schemas/Tenant'}}
        next_page_token: {type: string}
    VmLimitList:
      type: object
      required: [vm_limits]
      properties:
        vm_limits: {type: array, items: {$ref: '#/components/schemas/VmLimit'}}
        next_page_token: {type: string}
    AddressPoolList:
      type: object
      required: [address_pools]
      properties:
        address_pools: {type: array, items: {$ref: '#/components/schemas/AddressPool'}}
        next_page_token: {type: string}
    LeaseList:
      type: object
      required: [leases]
      properties:
        leases: {type: array, items: {$ref: '#/components/schemas/Lease'}}
        next_page_token: {type: string}
    BlockCounts:
      type: object
      required: [leased, free, fencing, quarantined]
      properties:
        leased: {type: integer}
        free: {type: integer}
        fencing: {type: integer}
        quarantined: {type: integer}
    BlockMapList:
      type: object
      required: [addresses]
      properties:
        addresses:
          type: array
          items:
            type: object
            required: [address, first_port, block_size, blocks, states, hosts]
            properties:
              address: {type: string}
              first_port: {type: integer}
              block_size: {type: integer}
              blocks: {$ref: '#/components/schemas/BlockCounts'}
              states: {type: array, items: {enum: [free, leased, fencing, quarantined]}}
              hosts: {type: array, items: {type: [string, 'null']}}
        next_page_token: {type: string}
    Revision:
      type: object
      required: [epoch, sequence]
      properties:
        epoch: {type: integer}
        sequence: {type: integer}
    Version:
      type: object
      required: [version, client]
      properties:
        version: {type: string}
        client:
          type: object
          required: [role, name]
          properties:
            role: {type: string}
            name: {type: string}
    ClusterStatus:
      type: object
      required: [healthy, ready, controller, leader, revision, controllers, borders, hosts, gateways, vms, blocks, alerts]
      properties:
        healthy: {type: boolean, description: 'Every node is connected, borders are in sync, and no alert holds.'}
        nodes_healthy: {type: boolean, description: 'The same, apart from capacity alerts.'}
        outage: {type: boolean, description: An alert keeps some or all VMs from connecting.}
        ready: {type: boolean, description: 'There is a leader, and every border and host is in sync.'}
        caught_up:
          type: boolean
          description: If false, the controller has not loaded the current state, and its counts of borders, hosts, gateways, VMs and blocks are meaningless.
        controller: {type: string}
        leader: {type: string}
        revision: {$ref: '#/components/schemas/Revision'}
        lease_digest: {type: string}
        controllers:
          type: object
          required: [total, connected, members]
          properties:
            total: {type: integer}
            connected: {type: integer}
            members:
              type: array
              items:
                type: object
                required: [name, connected, committed_sequence, durable_sequence]
                properties:
                  name: {type: string}
                  zone: {type: [string, 'null']}
                  connected: {type: boolean}
                  version: {type: [string, 'null'], description: The node's release. Null until it is heard.}
                  committed_sequence: {type: integer}
                  durable_sequence: {type: integer}
        borders:
          type: object
          required: [total, in_sync]
          properties:
            total: {type: integer}
            in_sync: {type: integer}
        hosts:
          type: object
          required: [total, connected, in_sync]
          properties:
            total: {type: integer}
            connected: {type: integer}
            in_sync: {type: integer}
            disconnected_names: {type: array, items: {type: string}, description: The first ten.}
        zones:
          type: array
          items:
            type: object
            required: [name, down, controllers, borders, hosts]
            properties:
              name: {type: string}
              down: {type: boolean, description: None of its nodes is connected.}
              controllers: {$ref: '#/components/schemas/NodeCounts'}
              borders: {$ref: '#/components/schemas/NodeCounts'}
              hosts: {$ref: '#/components/schemas/NodeCounts'}
        gateways: {type: integer}
        vms: {type: integer}
        blocks: {$ref: '#/components/schemas/BlockCounts'}
        pending_features:
          type: array
          description: The features that an upgrade has not enabled yet.
          items:
            type: object
            required: [name, waiting_for]
            properties:
              name: {type: string}
              waiting_for: {type: [string, 'null'], examples: [border border-2]}
        alerts:
          type: array
          items:
            type: object
            required: [name, message]
            properties:
              name: {type: string}
              message: {type: string}
              outage: {type: boolean}
              capacity: {type: boolean, description: 'It concerns the supply of ports or the load, not a node.'}
        risks:
          type: array
          description: Conditions that leave the cluster healthy.
          items:
            type: object
            required: [name, message]
            properties:
              name: {type: string}
              message: {type: string}
    Change:
      type: object
      required: [kind, name, generation, action]
      properties:
        kind: {type: string}
        name: {type: string}
        uid: {type: integer}
        generation: {type: integer}
        action: {enum: [created, updated, deleted]}
        fields: {type: object, description: '`from` and `to` of each updated field. A commit may omit it.'}
        actor: {type: string, description: 'With the following fields, only in /v1/changes.'}
        id: {type: string, description: Shared by the changes of one request.}
        old: {type: object, description: The resource before an update or a deletion.}
        new: {type: object, description: The resource after a creation or an update.}
        time: {type: string, format: date-time}
        sequence: {type: integer}
    ChangeResult:
      type: object
      required: [created, updated, deleted, unchanged, changes, warnings]
      properties:
        created: {type: integer}
        updated: {type: integer}
        deleted: {type: integer}
        unchanged: {type: integer}
        changes: {type: array, items: {$ref: '#/components/schemas/Change'}}
        warnings: {type: array, items: {type: string}}
        revision: {$ref: '#/components/schemas/Revision'}
        affected_flows: {type: integer, description: 'In a dry run.'}
        synchronized: {type: boolean, description: 'With `wait`.'}
        pending_nodes: {type: array, items: {type: string}}
        failed_moves: {$ref: '#/components/schemas/FailedMoves'}
    FailedMoves:
      type: array
      description: Live migrations that did not move all flows. A change with `wait` has this field only if there are any.
      items:
        type: object
        required: [vm, source, destination, reason]
        properties:
          vm: {type: string}
          source: {type: string}
          destination: {type: string}
          reason: {type: string}
    Destination:
      type: object
      required: [vm, protocol, destination, ports]
      properties:
        vm: {type: string}
        protocol: {type: string}
        destination: {type: string}
        ports: {type: integer}
    Diagnosis:
      type: object
      required: [vm, gateway, host, findings, usage, destinations]
      properties:
        vm: {type: string}
        gateway: {type: string}
        host: {type: string}
        findings:
          type: array
          items:
            type: object
            required: [severity, code, message, remedy]
            properties:
              severity: {enum: [error, warning]}
              code: {type: string}
              message: {type: string}
              remedy: {type: string}
        usage: {$ref: '#/components/schemas/VmUsage'}
        destinations: {type: array, items: {$ref: '#/components/schemas/Destination'}}
    FlowList:
      type: object
      required: [flows, truncated, warnings]
      properties:
        flows:
          type: array
          items:
            type: object
            required: [vm, protocol, private, public, destination, state, idle_ms]
            properties:
              vm: {type: string}
              protocol: {type: string}
              private: {type: string}
              public: {type: string}
              destination: {type: string}
              state: {type: string}
              idle_ms: {type: integer}
        truncated: {type: boolean}
        warnings: {type: array, items: {type: string}}
    TopUsers:
      type: object
      required: [vms, destinations, warnings]
      properties:
        vms: {type: array, items: {$ref: '#/components/schemas/VmUsage'}}
        destinations: {type: array, items: {$ref: '#/components/schemas/Destination'}}
        warnings: {type: array, items: {type: string}}
    LeaseMatch:
      type: object
      required: [id, first_port, last_port, tenant, gateway, host, candidate_vms, candidates_since]
      properties:
        id: {type: integer}
        first_port: {type: integer}
        last_port: {type: integer}
        tenant: {type: string}
        gateway: {type: string}
        host: {type: string}
        shared: {type: boolean, description: 'A 0.1.0 agent shared the block. Otherwise there is at most one candidate.'}
        candidate_vms:
          type: array
          items:
            type: object
            required: [name, uid, address, deleted, left_at]
            properties:
              name: {type: string}
              uid: {type: integer}
              address: {type: string}
              deleted: {type: boolean}
              left_at:
                type: [string, 'null']
                description: Set for a VM that was deleted or moved during the lease, before the queried time.
        candidates_since:
          type: [string, 'null']
          description: If set, VMs that left before this time are not listed.
    UsageList:
      type: object
      additionalProperties: false
      required: [from, to, complete, warnings, usage]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        complete: {type: boolean, description: 'Of this page. If false, `warnings` has the reasons.'}
        warnings: {type: array, items: {type: string}}
        next_page_token: {type: string}
        usage:
          type: array
          description: By hour, tenant and gateway. A complete hour without traffic has no row.
          items:
            type: object
            additionalProperties: false
            required: [hour, tenant, gateway, created_flows, outbound_bytes, inbound_bytes, outbound_packets,
                       inbound_packets, complete]
            properties:
              hour: {type: string, format: date-time, description: The start of the hour.}
              tenant: {type: string}
              gateway: {type: string}
              created_flows: {type: integer}
              outbound_bytes: {type: integer}
              inbound_bytes: {type: integer}
              outbound_packets: {type: integer}
              inbound_packets: {type: integer}
              complete: {type: boolean, description: 'If false, traffic may be missing or in another hour.'}
    LookupResult:
      type: object
      required: [endpoint, at, leases, complete, gaps]
      properties:
        endpoint: {type: string}
        at: {type: string, format: date-time}
        leases: {type: array, items: {$ref: '#/components/schemas/LeaseMatch'}}
        complete: {type: boolean}
        gaps: {$ref: '#/components/schemas/HistoryGaps'}
    HistoryGaps:
      type: array
      items:
        type: object
        required: [from, to]
        properties:
          from: {type: [string, 'null']}
          to: {type: [string, 'null']}
    HolderList:
      type: object
      required: [address, from, to, truncated, holders, complete, gaps]
      properties:
        address: {type: string}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        truncated: {type: boolean, description: 'The search stopped early, at `to`. Pass that as `from` for the rest.'}
        holders:
          type: array
          items:
            type: object
            required: [tenant, gateway, host, attachment_id, vm, first_held_at, last_held_at]
            properties:
              tenant: {type: string}
              gateway: {type: string}
              host: {type: string}
              attachment_id: {type: [integer, 'null'], description: As in the flow log. Null for the blocks that a 0.1.0 agent shared.}
              vm:
                type: [object, 'null']
                description: Also null if the searched history does not declare the VM.
                required: [name, uid, address, deleted]
                properties:
                  name: {type: string}
                  uid: {type: integer}
                  address: {type: string}
                  deleted: {type: boolean}
              first_held_at: {type: string, format: date-time}
              last_held_at: {type: string, format: date-time}
        complete: {type: boolean, description: The period has no gap.}
        gaps: {$ref: '#/components/schemas/HistoryGaps'}
    ChangeList:
      type: object
      required: [changes, complete, warnings]
      properties:
        changes: {type: array, items: {$ref: '#/components/schemas/Change'}}
        complete: {type: boolean}
        warnings: {type: array, items: {type: string}}
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code: {enum: [invalid, unauthenticated, forbidden, not_found, method_not_allowed, conflict,
                          confirmation_required, precondition_failed, too_many_requests, unavailable]}
            message: {type: string}
            resource:
              type: object
              required: [kind, name]
              properties:
                kind: {type: string}
                name: {type: string}
            impact: {type: string}
            affected_flows: {type: integer}
