# Nodes of levels 5 and 6 rejected each other's datagrams

- **Found by** a model that tested the rolling upgrade, before the release.
- **How it showed:** with three of six nodes upgraded, 400 small puts caused 838 rejected connections, and 40 of them took over 250 ms. Under load, 11 writes had an unknown outcome.
- **Cause:** a speed change had replaced one byte of the datagram header by three. I looked for changed encodings in `wire-5.txt`, which holds no datagram. The rolling check passed, because each rejected connection was dialed again within its timeout.
- **Fix:** a connection uses datagrams only if the other end has level 6. UDP is optional anyway, so this needs no second header. Until both ends are upgraded, their exchanges take TCP's third packet.
- **Tests:** `a_client_of_level_5_gets_no_datagram`; `released_encodings_are_unchanged` pins the headers; the rolling check now requires that no node rejects a connection.
