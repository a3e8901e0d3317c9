//! Endpoints talking to each other over loopback.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use jesper_net::*;
use jesper_types::RELEASE_LEVEL;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinHandle;
use tokio_rustls::{TlsConnector, client::TlsStream};

const POOL_ID: [u8; 32] = [1; 32];
const LAB: [u8; 16] = [5; 16];

enum Event {
    Message(Vec<u8>),
    Request(Vec<u8>, Responder),
    LinkDown(KeyBytes),
}

#[derive(Clone)]
struct Recorder(UnboundedSender<Event>);

impl Handler for Recorder {
    fn authorize(&self, peer: &PeerId) -> Result<Box<dyn Session>, Rejection> {
        if peer.lab != LAB {
            return Err(Rejection::NotMember("unknown lab".into()));
        }
        Ok(Box::new(self.clone()))
    }

    fn handle_link_down(&self, peer: &PeerId, _: &NetError) {
        let _ = self.0.send(Event::LinkDown(peer.key));
    }
}

impl Session for Recorder {
    fn handle_message(&mut self, payload: &[u8]) -> Result<(), Rejection> {
        let _ = self.0.send(Event::Message(payload.to_vec()));
        Ok(())
    }

    fn handle_request(&mut self, payload: &[u8], responder: Responder) -> Result<(), Rejection> {
        let _ = self.0.send(Event::Request(payload.to_vec(), responder));
        Ok(())
    }
}

struct TestNode {
    endpoint: Endpoint,
    events: UnboundedReceiver<Event>,
    key: KeyBytes,
    address: String,
    acceptor: JoinHandle<()>,
}

impl TestNode {
    async fn start(seed: u8) -> Self {
        Self::start_at(seed, "127.0.0.1:0").await
    }

    async fn start_at(seed: u8, address: &str) -> Self {
        let (sender, events) = unbounded_channel();
        let endpoint = Endpoint::new_node(create_identity(seed), Arc::new(Recorder(sender)));
        let listener = loop {
            let listener = bind_listener(address.parse().unwrap()).unwrap();
            if !address.ends_with(":0") || std::net::UdpSocket::bind(listener.local_addr().unwrap()).is_ok() {
                break listener;
            }
        };
        let address = listener.local_addr().unwrap().to_string();
        let acceptor = tokio::spawn(endpoint.accept_connections(listener));
        let stream = connect_with_rustls(&address).await;
        let key = *stream.get_ref().1.peer_certificates().unwrap()[0].last_chunk().unwrap();
        Self { endpoint, events, key, address, acceptor }
    }

    fn get_target(&self) -> Target<&str> {
        Target { peer: PeerId { lab: LAB, key: self.key }, address: &self.address }
    }

    async fn receive_request(&mut self) -> (Vec<u8>, Responder) {
        let Some(Event::Request(payload, responder)) = self.events.recv().await else { panic!("no request") };
        (payload, responder)
    }

    async fn receive_message(&mut self) -> Vec<u8> {
        let Some(Event::Message(payload)) = self.events.recv().await else { panic!("no message") };
        payload
    }
}

/// Forwards one connection and its datagrams to a node.
struct Proxy {
    address: String,
    /// Whether it drops the datagrams to the node, and those from it.
    is_dropping: Arc<[AtomicBool; 2]>,
}

impl Proxy {
    async fn start(node: &TestNode) -> Self {
        let (listener, socket) = loop {
            let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
            if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()).await {
                break (listener, socket);
            }
        };
        let proxy = Self { address: listener.local_addr().unwrap().to_string(), is_dropping: Arc::default() };
        let (node_address, is_dropping) = (node.address.parse().unwrap(), proxy.is_dropping.clone());
        tokio::spawn(async move {
            let (mut client, _) = listener.accept().await.unwrap();
            let mut node = TcpStream::connect(node_address).await.unwrap();
            [&client, &node].iter().for_each(|stream| stream.set_nodelay(true).unwrap());
            drop(tokio::io::copy_bidirectional(&mut client, &mut node).await);
        });
        tokio::spawn(async move {
            let (mut buffer, mut destinations) = (vec![0; 1 << 16], [node_address; 2]);
            while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
                let direction = usize::from(source == node_address);
                destinations[1 - direction] = source;
                if !is_dropping[direction].load(Relaxed) {
                    drop(socket.send_to(&buffer[..length], destinations[direction]).await);
                }
            }
        });
        proxy
    }
}

/// Sends a request with `length` bytes to `node` at `address`, and checks that the node echoes it.
async fn exchange_echo(client: &Endpoint, node: &mut TestNode, address: &str, length: usize) {
    let request = Vec::from_iter((0..length).map(|_| rand::random::<u8>()));
    let response = client.send_request(Target { address, ..node.get_target() }, Lane::Control, &request);
    let (payload, responder) = node.receive_request().await;
    responder.send_response(&&payload[4..]);
    assert!(response.await.unwrap()[4..] == request);
}

/// Returns after an exchange without a write to the TCP connection.
async fn wait_for_datagrams(client: &Endpoint, node: &mut TestNode, address: &str) {
    let count_writes =
        |node: &TestNode| [client, &node.endpoint].map(|end| end.read_statistics().write_calls);
    let exchange_until_unchanged = async {
        let mut previous_counts = None;
        while previous_counts.replace(count_writes(node)) != Some(count_writes(node)) {
            exchange_echo(client, node, address, 100).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), exchange_until_unchanged)
        .await
        .expect("TCP is still used");
}

fn create_identity(seed: u8) -> Identity {
    Identity::new(&[seed; 32], POOL_ID, LAB)
}

/// Connects with rustls's own record layer, which shows that the endpoint's is compatible with it.
async fn connect_with_rustls(address: &str) -> TlsStream<TcpStream> {
    let socket = TcpStream::connect(address).await.unwrap();
    let name = socket.peer_addr().unwrap().ip().into();
    TlsConnector::from(create_identity(9).get_client_config()).connect(name, socket).await.unwrap()
}

/// Sends a hello of only the level `version`, and then `suffix`.
async fn send_raw_hello(node: &TestNode, version: u16, suffix: &[u8]) -> TlsStream<TcpStream> {
    let mut stream = connect_with_rustls(&node.address).await;
    let hello = borsh::to_vec(&(version, POOL_ID, Lane::Control, None::<u64>, LAB, version)).unwrap();
    let header = borsh::to_vec(&(hello.len() as u32, 0u8, 0u32)).unwrap();
    stream.write_all(&[&header, &hello, suffix].concat()).await.unwrap();
    stream
}

/// Returns the node's answer to [`send_raw_hello`].
async fn get_rejection(node: &TestNode, version: u16, suffix: &[u8]) -> Rejection {
    let mut stream = send_raw_hello(node, version, suffix).await;
    loop {
        let mut frame = vec![0; stream.read_u32_le().await.unwrap() as usize + 5];
        stream.read_exact(&mut frame).await.unwrap();
        if frame[0] == 1 {
            return borsh::from_slice(&frame[5..]).unwrap();
        }
    }
}

#[tokio::test]
async fn responses_match_requests_in_any_order() {
    let mut node = TestNode::start(1).await;
    let client = Endpoint::new_client(create_identity(2));
    let large: Vec<u8> = (0..5_000_000u32).map(|index| (index % 251) as u8).collect();
    let first = client.send_request(node.get_target(), Lane::Control, &large);
    let second = client.send_request(node.get_target(), Lane::Control, &2u8);
    let third = client.send_request(node.get_target(), Lane::Control, &3u8);
    let (first_payload, first_responder) = node.receive_request().await;
    assert_eq!(first_payload[4..], large);
    node.receive_request().await.1.send_response(&20u8);
    drop(node.receive_request().await);
    assert_eq!(second.await.unwrap(), [20u8][..]);
    assert_eq!(third.await, Err(NetError::Dropped));
    first_responder.send_response(&large);
    assert_eq!(first.await.unwrap(), first_payload);
}

#[tokio::test]
async fn queued_messages_share_one_write_and_the_connection_serves_both_directions() {
    let (mut left, mut right) = (TestNode::start(1).await, TestNode::start(2).await);
    for index in 0..100u8 {
        left.endpoint.send_message(right.get_target(), Lane::Control, &index).unwrap();
    }
    for index in 0..100u8 {
        assert_eq!(right.receive_message().await, [index]);
    }
    assert_eq!(left.endpoint.read_statistics().write_calls, 1);
    right.endpoint.send_message(Target { address: "", ..left.get_target() }, Lane::Control, &7u8).unwrap();
    assert_eq!(left.receive_message().await, [7]);
}

#[tokio::test]
async fn a_control_message_overtakes_a_bulk_message() {
    let (left, mut right) = (TestNode::start(1).await, TestNode::start(2).await);
    left.endpoint.send_message(right.get_target(), Lane::Bulk, &vec![0u8; 30 << 20]).unwrap();
    left.endpoint.send_message(right.get_target(), Lane::Control, &1u8).unwrap();
    assert_eq!(right.receive_message().await.len(), 1);
    assert_eq!(right.receive_message().await.len(), (30 << 20) + 4);
}

#[tokio::test]
async fn each_invalid_connection_gets_its_own_error() {
    let node = TestNode::start(1).await;
    let send = async |identity, key| {
        let target = Target { peer: PeerId { lab: LAB, key }, address: &node.address };
        Endpoint::new_client(identity).send_request(target, Lane::Control, &0u8).await.unwrap_err()
    };
    let outsider = Identity::new(&[2; 32], POOL_ID, [6; 16]);
    assert!(matches!(send(outsider, node.key).await, NetError::Rejected(Rejection::NotMember(_))));
    let other_pool = Identity::new(&[2; 32], [2; 32], LAB);
    assert_eq!(send(other_pool, node.key).await, NetError::Rejected(Rejection::WrongPool));
    assert!(matches!(send(create_identity(2), [3; 32]).await, NetError::WrongKey { .. }));
    assert_eq!(
        get_rejection(&node, 999, &[]).await,
        Rejection::UnsupportedVersion { expected: RELEASE_LEVEL, received: 999 }
    );
    assert_eq!(
        get_rejection(&node, RELEASE_LEVEL, &u32::MAX.to_le_bytes()).await,
        Rejection::FrameTooLarge { size: u32::MAX.into(), limit: MAX_FRAME_BYTES as u64 }
    );
    assert!(node.events.is_empty(), "a frame of a rejected connection was delivered");
}

#[tokio::test]
async fn endpoints_connect_if_they_have_a_common_level() {
    let mut node = TestNode::start(1).await;
    let (next, later) = (RELEASE_LEVEL + 1, RELEASE_LEVEL + 2);
    let client = Endpoint::new_client(create_identity(2).with_levels(RELEASE_LEVEL..=next));
    let (peer, address) = (node.get_target().peer, node.address.clone());
    assert_eq!(client.get_remote_level(peer, Lane::Control), None);
    wait_for_datagrams(&client, &mut node, &address).await;
    assert_eq!(client.get_remote_level(peer, Lane::Control), Some(RELEASE_LEVEL));

    let client = Endpoint::new_client(create_identity(2).with_levels(next..=later));
    let result = client.send_request(node.get_target(), Lane::Control, &0u8).await;
    assert_eq!(result, Err(NetError::IncompatibleVersion { local: later, remote: RELEASE_LEVEL }));
    assert!(node.events.is_empty(), "a frame of a rejected connection was delivered");
}

#[tokio::test]
async fn a_hello_can_have_the_fields_of_a_later_level() {
    let mut node = TestNode::start(1).await;
    let mut stream = connect_with_rustls(&node.address).await;
    let hello = (RELEASE_LEVEL + 1, POOL_ID, Lane::Control, None::<u64>, LAB, RELEASE_LEVEL, "new field");
    let frames = (borsh::object_length(&hello).unwrap() as u32, 0u8, 0u32, hello, (1u32, 3u8, 0u32, 7u8));
    stream.write_all(&borsh::to_vec(&frames).unwrap()).await.unwrap();
    assert_eq!(node.receive_message().await, [7]);
}

#[tokio::test]
async fn payloads_and_queues_are_bounded() {
    let (left, right) = (TestNode::start(1).await, TestNode::start(2).await);
    let send = |payload: &Vec<u8>| left.endpoint.send_message(right.get_target(), Lane::Bulk, payload);
    assert!(matches!(send(&vec![0; MAX_FRAME_BYTES]), Err(NetError::PayloadTooLarge { .. })));
    let payload = vec![0; 1 << 20];
    assert_eq!((0..100).find_map(|_| send(&payload).err()), Some(NetError::QueueFull));
}

#[tokio::test]
async fn a_stopped_node_fails_requests_and_is_dialed_again_after_a_restart() {
    let (mut left, mut right) = (TestNode::start(1).await, TestNode::start(2).await);
    let response = left.endpoint.send_request(right.get_target(), Lane::Control, &0u8);
    let _request = right.receive_request().await;
    right.acceptor.abort();
    assert!(matches!(response.await, Err(NetError::ConnectionLost(_))));
    assert!(matches!(left.events.recv().await, Some(Event::LinkDown(key)) if key == right.key));
    assert!(
        left.endpoint.send_request(right.get_target(), Lane::Control, &0u8).await.unwrap_err().is_unsent()
    );

    let mut restarted = TestNode::start_at(2, &right.address).await;
    while left.endpoint.send_message(right.get_target(), Lane::Control, &5u8).is_err() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(restarted.receive_message().await, [5]);
}

#[tokio::test]
async fn a_new_process_of_a_node_replaces_the_stale_link() {
    let (mut left, mut stale) = (TestNode::start(1).await, TestNode::start(2).await);
    stale.endpoint.send_message(left.get_target(), Lane::Control, &1u8).unwrap();
    left.receive_message().await;
    let mut restarted = TestNode::start(2).await;
    restarted.endpoint.send_message(left.get_target(), Lane::Control, &2u8).unwrap();
    assert!(matches!(left.events.recv().await, Some(Event::LinkDown(_))));
    left.endpoint.send_message(stale.get_target(), Lane::Control, &3u8).unwrap();
    assert_eq!(restarted.receive_message().await, [3]);
    assert!(matches!(stale.events.recv().await, Some(Event::LinkDown(_))));
}

#[tokio::test]
async fn an_idle_link_closes_without_a_link_down_event() {
    let (mut left, mut right) = (TestNode::start(1).await, TestNode::start(2).await);
    left.endpoint.send_message(right.get_target(), Lane::Control, &1u8).unwrap();
    right.receive_message().await;
    right.endpoint.send_message(left.get_target(), Lane::Control, &1u8).unwrap();
    left.receive_message().await;
    tokio::time::pause();
    while left.endpoint.read_statistics().open_connections > 0 {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    tokio::time::resume();
    left.endpoint.send_message(right.get_target(), Lane::Control, &2u8).unwrap();
    assert_eq!(right.receive_message().await, [2]);
    assert!(left.events.is_empty());
}

#[tokio::test]
async fn an_accepted_connection_replaces_a_stalled_dial() {
    let (mut left, mut right) = (TestNode::start(1).await, TestNode::start(2).await);
    let stalled_listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let target =
        Target { address: &*stalled_listener.local_addr().unwrap().to_string(), ..right.get_target() };
    left.endpoint.send_message(target, Lane::Control, &1u8).unwrap();
    let response = left.endpoint.send_request(target, Lane::Control, &2u8);
    right.endpoint.send_message(left.get_target(), Lane::Control, &3u8).unwrap();
    assert_eq!(left.receive_message().await, [3]);
    drop(stalled_listener);
    let respond = async {
        assert_eq!(right.receive_message().await, [1]);
        right.receive_request().await.1.send_response(&4u8);
        Ok(())
    };
    assert_eq!(tokio::try_join!(response, respond).unwrap().0, [4u8][..]);
    assert!(left.events.is_empty(), "the failure of the replaced dial was reported");
}

#[tokio::test]
async fn a_busy_thread_accepts_its_whole_backlog_in_one_iteration() {
    let node = TestNode::start(1).await;
    // Some systems limit the backlog to 128 connections.
    let sockets = Vec::from_iter((0..120).map(|_| std::net::TcpStream::connect(&node.address).unwrap()));
    let metrics = tokio::runtime::Handle::current().metrics();
    let initial_count = metrics.num_alive_tasks();
    while metrics.num_alive_tasks() <= initial_count {
        std::thread::sleep(Duration::from_millis(100));
        tokio::task::yield_now().await;
    }
    assert!(metrics.num_alive_tasks() > sockets.len());
}

#[tokio::test]
async fn a_key_listed_by_another_lab_neither_delays_nor_reaches_its_holder() {
    let mut node = TestNode::start(1).await;
    let (client, alias) = (Endpoint::new_client(create_identity(2)), PeerId { lab: [6; 16], key: node.key });
    let stalled_listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = &stalled_listener.local_addr().unwrap().to_string();
    let _stalled = client.send_request(Target { peer: alias, address }, Lane::Control, &1u8);
    let response = client.send_request(node.get_target(), Lane::Control, &2u8);
    tokio::select! {
        (payload, _) = node.receive_request() => assert_eq!(payload, [2]),
        result = response => panic!("the request shared the stalled dial: {result:?}"),
    }

    let result = client.send_request(Target { peer: alias, ..node.get_target() }, Lane::Bulk, &3u8).await;
    assert!(matches!(result, Err(NetError::Violation(Rejection::NotMember(_)))), "{result:?}");
}

#[tokio::test]
async fn version_1_is_rejected_in_its_own_encoding_and_its_rejection_names_both_versions() {
    struct Version1Handler;
    impl Handler for Version1Handler {
        fn authorize(&self, _: &PeerId) -> Result<Box<dyn Session>, Rejection> {
            Err(borsh::from_slice(&[0, 1, 0, RELEASE_LEVEL as u8, 0]).unwrap())
        }

        fn handle_link_down(&self, _: &PeerId, _: &NetError) {}
    }
    let node = TestNode::start(1).await;
    let rejection = get_rejection(&node, 1, &[]).await;
    assert_eq!(borsh::to_vec(&rejection).unwrap(), [0, RELEASE_LEVEL as u8, 0, 1, 0]);

    let old_node = Endpoint::new_node(create_identity(1), Arc::new(Version1Handler));
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let target = Target { address: &*listener.local_addr().unwrap().to_string(), ..node.get_target() };
    tokio::spawn(old_node.accept_connections(listener));
    let result = Endpoint::new_client(create_identity(2)).send_request(target, Lane::Control, &0u8).await;
    let expected = format!("has level 1, but this process has level {RELEASE_LEVEL}");
    assert!(result.unwrap_err().to_string().contains(&expected));
}

#[tokio::test]
async fn incomplete_frames_past_the_limit_of_a_lab_close_its_connections() {
    let node = TestNode::start(1).await;
    let (mut connections, header) = (tokio::task::JoinSet::new(), (MAX_FRAME_BYTES as u32, 3u8, 0u32, 0u8));
    for _ in 0..20 {
        let mut stream = send_raw_hello(&node, RELEASE_LEVEL, &borsh::to_vec(&header).unwrap()).await;
        connections.spawn(async move { drop(stream.read_to_end(&mut Vec::new()).await) });
    }
    while connections.len() > 15 {
        tokio::time::timeout(Duration::from_secs(60), connections.join_next()).await.unwrap();
    }
    assert_eq!(node.endpoint.read_statistics().open_connections, 15);
}

#[tokio::test]
async fn a_large_request_that_is_abandoned_in_the_queue_is_not_sent() {
    let mut node = TestNode::start(1).await;
    let client = Endpoint::new_client(create_identity(2));
    let send_request = |byte: u8| client.send_request(node.get_target(), Lane::Bulk, &vec![byte; 1 << 20]);
    let [first, _second, third] = [1, 2, 3].map(send_request);
    drop((first, third));
    let _fourth = send_request(4);
    for expected in [2, 4] {
        assert_eq!(node.receive_request().await.0.last(), Some(&expected));
    }
    assert_eq!(client.read_statistics().queued_bytes, 0);
}

#[tokio::test]
async fn shared_and_copied_messages_keep_their_order_on_more_links_than_threads() {
    let (sender, mut receivers) = (TestNode::start(1).await, Vec::new());
    for seed in 10..18 {
        receivers.push(TestNode::start(seed).await);
    }
    let messages = [1, 3_000_000, 2, 3, 300_000, 4]
        .map(|length| Vec::from_iter((0..length).map(|index| (index % 251) as u8)));
    // The second iteration uses established connections.
    for _ in 0..2 {
        for (index, message) in messages.iter().enumerate() {
            let encoded = EncodedMessage::new(message).unwrap();
            for target in receivers.iter().map(TestNode::get_target) {
                match index % 2 {
                    0 => sender.endpoint.send_message(target, Lane::Bulk, message).unwrap(),
                    _ => sender.endpoint.send_encoded_message(target, Lane::Bulk, encoded.clone()).unwrap(),
                }
            }
        }
        for receiver in &mut receivers {
            for message in &messages {
                assert!(receiver.receive_message().await[4..] == *message);
            }
        }
    }
}

#[tokio::test]
async fn exchanges_survive_blocked_datagrams_and_return_to_them() {
    for direction in 0..2 {
        let (mut node, client) = (TestNode::start(1).await, Endpoint::new_client(create_identity(2)));
        let proxy = Proxy::start(&node).await;
        // The first iteration drops the probe, and the second drops frames.
        for _ in 0..2 {
            proxy.is_dropping[direction].store(true, Relaxed);
            for _ in 0..20 {
                exchange_echo(&client, &mut node, &proxy.address, 100).await;
            }
            proxy.is_dropping[direction].store(false, Relaxed);
            wait_for_datagrams(&client, &mut node, &proxy.address).await;
        }
        assert!(client.read_statistics().datagram_fallbacks > 0);
        assert!(node.events.is_empty(), "a request was delivered twice, or the link failed");
    }
}

#[tokio::test]
async fn datagrams_and_the_stream_keep_one_order() {
    let (left, mut right) = (TestNode::start(1).await, TestNode::start(2).await);
    let address = right.address.clone();
    for _ in 0..3 {
        wait_for_datagrams(&left.endpoint, &mut right, &address).await;
        let lengths = [1, 2, 1_000_000, 3, 40_000, 4];
        for length in lengths {
            left.endpoint.send_message(right.get_target(), Lane::Control, &vec![0u8; length]).unwrap();
            tokio::task::yield_now().await;
        }
        for length in lengths {
            assert_eq!(right.receive_message().await.len(), 4 + length);
        }
    }
}

#[tokio::test]
async fn a_datagram_is_delivered_although_its_connection_closes_at_once() {
    for _ in 0..10 {
        let (left, mut right) = (TestNode::start(1).await, TestNode::start(2).await);
        let address = right.address.clone();
        wait_for_datagrams(&left.endpoint, &mut right, &address).await;
        left.endpoint.send_message(right.get_target(), Lane::Control, &7u8).unwrap();
        // The connection's task sends the datagram and closes the socket before the runtime polls for input.
        tokio::spawn(async move { drop(left) }).await.unwrap();
        assert_eq!(right.receive_message().await, [7]);
    }
}

#[tokio::test]
async fn a_client_of_level_5_gets_no_datagram() {
    let mut node = TestNode::start(1).await;
    let (client, address) =
        (Endpoint::new_client(create_identity(2).with_levels(5..=5)), node.address.clone());
    for _ in 0..40 {
        exchange_echo(&client, &mut node, &address, 100).await;
    }
    assert!(client.read_statistics().sent_datagrams > 0, "the client sent no probe");
    assert_eq!(node.endpoint.read_statistics().sent_datagrams, 0);
}

#[tokio::test]
async fn a_node_whose_udp_port_is_taken_serves_over_tcp() {
    let (socket, address) = loop {
        let address = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap().local_addr().unwrap();
        if let Ok(socket) = UdpSocket::bind(address).await {
            break (socket, address.to_string());
        }
    };
    let (mut node, client) =
        (TestNode::start_at(1, &address).await, Endpoint::new_client(create_identity(2)));
    for _ in 0..20 {
        exchange_echo(&client, &mut node, &address, 100).await;
    }
    // The port's owner returns the probe, which must not confirm the path.
    let mut probe = [0; 128];
    let (length, source) = socket.recv_from(&mut probe).await.unwrap();
    socket.send_to(&probe[..length], source).await.unwrap();
    for _ in 0..20 {
        exchange_echo(&client, &mut node, &address, 100).await;
    }
    assert_eq!(
        (node.endpoint.read_statistics().sent_datagrams, client.read_statistics().datagram_fallbacks),
        (0, 0)
    );
}
