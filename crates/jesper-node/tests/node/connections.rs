//! A node rejects each kind of invalid connection with its own error, and keeps serving.

use jesper_client::RecordClient;
use jesper_net::{Endpoint, Identity, Lane, NetError, PeerId, Rejection, Target};
use jesper_protocol::PeerMessage;
use jesper_types::wire::{Refusal, Request, Response};
use jesper_types::{RELEASE_LEVEL, SecretKey, decode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{TestPool, assert_error_contains, create_key, wait_until};

#[tokio::test]
async fn rejects_non_members_other_pools_peer_messages_of_users_and_oversized_frames() {
    let pool = TestPool::start(1).await;
    let (client, node, member) = (pool.connect_client(0), pool.get_node(0), pool.load_node_config(1));
    let membership = client.get_membership();
    let target = Target {
        peer: PeerId { lab: node.id.lab.0, key: node.id.key.0 },
        address: membership.get_node_address(&node.id).unwrap(),
    };

    let outsider = RecordClient::new((*membership).clone(), client.lab(), &SecretKey::generate());
    assert_error_contains(outsider.get_node_status(node.id).await, "is not in the node list");

    let other_pool = Identity::new(member.secret_key.seed(), [9; 32], member.lab.0);
    let response =
        Endpoint::new_client(other_pool.clone()).send_request(target, Lane::Control, &Request::Status).await;
    assert_eq!(response, Err(NetError::Rejected(Rejection::WrongPool)));

    let endpoint = client.environment().endpoint();
    endpoint.send_message(target, Lane::Bulk, &PeerMessage::Leaving).unwrap();
    assert_error_contains(
        endpoint.send_request(target, Lane::Bulk, &Request::Status).await,
        "a user key sent a peer message",
    );

    let socket = TcpStream::connect(node.listen_address).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(other_pool.get_client_config());
    let mut stream = connector.connect(node.listen_address.ip().into(), socket).await.unwrap();
    stream.write_u32_le(1 << 30).await.unwrap();
    let mut frame = vec![0; 5 + stream.read_u32_le().await.unwrap() as usize];
    stream.read_exact(&mut frame).await.unwrap();
    assert!(matches!(decode(&frame[5..]), Ok(Rejection::FrameTooLarge { size: 0x4000_0000, .. })));

    assert_eq!(client.put(create_key("k"), "value").await.unwrap().header.version, 1);
}

#[tokio::test]
async fn an_unknown_message_closes_the_connection_unless_its_sender_has_a_later_level() {
    const UNKNOWN_TAG: u8 = 250;
    let pool = TestPool::start(1).await;
    let (node, member) = (pool.get_node(0), pool.load_node_config(1));
    let membership = member.load_membership().unwrap();
    let target = Target {
        peer: PeerId { lab: node.id.lab.0, key: node.id.key.0 },
        address: membership.get_node_address(&node.id).unwrap(),
    };
    let identity = Identity::new(member.secret_key.seed(), membership.pool_id().0, member.lab.0);

    let endpoint = Endpoint::new_client(identity.clone().with_levels(RELEASE_LEVEL..=RELEASE_LEVEL + 1));
    let exchange_until_datagram = async || {
        endpoint.send_message(target, Lane::Control, &UNKNOWN_TAG).unwrap();
        let response = endpoint.send_request(target, Lane::Control, &UNKNOWN_TAG).await.unwrap();
        let refusal = decode(&response).unwrap();
        assert!(matches!(refusal, Response::Refused(Refusal::UnknownRequest { level: RELEASE_LEVEL })));
        endpoint.read_statistics().sent_datagrams > 10
    };
    wait_until(exchange_until_datagram).await;

    let result = Endpoint::new_client(identity).send_request(target, Lane::Control, &UNKNOWN_TAG).await;
    assert!(matches!(result, Err(NetError::Rejected(Rejection::Malformed(_)))), "{result:?}");
}

#[tokio::test]
async fn service_lane_carries_only_service_calls() {
    let pool = TestPool::start(1).await;
    let (node, member) = (pool.get_node(0), pool.load_node_config(1));
    let client = RecordClient::new(member.load_membership().unwrap(), member.lab, &member.secret_key);
    let (membership, endpoint) = (client.get_membership(), client.environment().endpoint());
    let target = Target {
        peer: PeerId { lab: node.id.lab.0, key: node.id.key.0 },
        address: membership.get_node_address(&node.id).unwrap(),
    };

    assert_error_contains(
        client.call_service(node.id, "jobs", vec![0xff; 1 << 20]).await,
        "malformed jobs request",
    );
    assert_error_contains(client.call_service(node.id, "other", "").await, "only calls of the service");
    let response = endpoint.send_request(target, Lane::Service, &Request::Status).await.unwrap();
    assert!(matches!(decode(&response), Ok(Response::Refused(Refusal::Invalid(_)))));
    endpoint.send_message(target, Lane::Service, &PeerMessage::Leaving).unwrap();
    assert_error_contains(
        client.call_service(node.id, "jobs", "").await,
        "peer message arrived on the service lane",
    );
}
