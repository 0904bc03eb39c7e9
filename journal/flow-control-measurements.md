# Measuring flow control

`bench batch` and `bench overload` ran on a 32-core machine against release 0.3, to which the two scenarios were added.
