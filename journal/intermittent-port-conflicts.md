# Two tests waited for a server that had probably exited

**Found by** one failure each on a host that ran other clusters: `ScenarioCommandsTest.restartedServerIsNotDegradedForItsBacklog` and
`SupersededServersTest.servingMajorityRetiresAtTheAddressesOfItsSuccessorsMembers` waited two minutes for a server to serve.

**Probable cause.** Another program bound a stopped server's port: the reservations of `FreePorts` exclude only its own users. Binding the
client port of server 2 on purpose gives both failures, with the same messages. The logs that would prove it were not kept. In network
namespaces of their own, the unchanged tests passed 24 of 24 and 44 of 44 runs.

**Fix.** The second test now reserves its successor's peer ports, which a parallel test could take. Both tests fail at once, with its log,
if a server exits. No timeout or workload changed, and the product is unchanged. A program that does not use `FreePorts` can still take a port.
