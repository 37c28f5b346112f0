# Comparing the two models' histories

**Problem.** Show that each client-visible history of the split store is one of the unsplit store, at bounds
that reach each split's hard case.

**Choice.** Build both graphs with the model checker's own search, with each step's notes as an edge label that
is not part of the state. Then follow sets of states through both. Hard cases are small automata that run on the
finished graph, so they add no states. The first plan was to compare on the fly, which could stop sooner on an unsafe design;
it was not tried. Each unsafe split of the store is refused in about 4 s as it is.

**What went wrong.**

1. The correct store was refused. With urgent work, the unsplit leader took each request at once and made it
   durable, so it could not match a crash that lost the request. Letting faults interrupt urgent work fixed that
   history and raised the split model from 7.9 to 10.4 million states.
2. It was refused again, for a reply that came late only because of a slow flush. The real cause of both was that
   urgency had removed the port's queues from the unsplit model. Its clients and port reads are now never urgent
   (1.9 to 3.1 million unsplit states), and the store passed.
3. That made one plot's unsplit side 70 million states, against 3.6 million split ones, since requests could wait
   through every later scene. Calm scenes now end only with the ports empty, and the plot has smaller scenes.
4. The early vote and the early acknowledgement were refused for the wrong reason: the history differed at a
   *request*, because the model's clients looked at which node was serving. Clients in plots now ask a fixed node,
   and the search prefers a history that ends in a reply. The test also requires that the store's own monitor calls
   the history not linearizable. This narrowed the blame for those two from five splits to the right one.

**An early send that was dropped.** The request for the next piece of a snapshot was early. Reasoning about its hard
case showed that a follower almost never has anything unflushed then, so the split gained nothing. It is a held send now.
