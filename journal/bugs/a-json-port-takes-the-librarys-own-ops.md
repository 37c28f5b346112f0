# On a JSON port, any client could send the library's own requests

**Found by** an independent tester (a model) of declared commands.

**How it showed.** With the library's port set to JSON, a client claimed a group for a restore, moved its time, and stopped its replicas.

**Cause.** Only the declared commands keep those requests from clients.

**Fix.** A design cannot take the commands' protocol from a port for which its library declares backups. One that has copied the library owns it, and is not checked.

**Test.** `TestTheLibrarysPortCannotBeOpenedToAnyRequest`.
