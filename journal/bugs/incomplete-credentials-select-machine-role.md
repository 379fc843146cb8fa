# Bug: half of a web identity or container configuration selected the role of the machine

Found by a reviewer (a model), by reading.

**Cause.** `check_credentials` accepted `AWS_WEB_IDENTITY_TOKEN_FILE` or `AWS_CONTAINER_CREDENTIALS_FULL_URI` alone. The library needs a second variable for each, and otherwise asks the instance metadata service.

**Fix.** Half of either pair is refused, unless another complete source precedes the machine's role.

**Test.** `half_of_a_configuration_does_not_select_the_role_of_the_machine`, which builds no client.
