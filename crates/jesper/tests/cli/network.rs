//! Clients that reach the nodes through a proxy or at other addresses, or whose addresses are outdated.

use std::net::{Ipv4Addr, SocketAddr};

use jesper_admin::NodeConfig;
use jesper_client::{CHUNK_BYTES, Client};
use jesper_types::{ClientConfig, Key};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::data::generate_bytes;
use crate::harness::TestPool;

/// Only the proxy resolves this name, so a client that has it in every address cannot connect directly.
const PROXIED_HOST: &str = "pool.invalid";
const CREDENTIALS: &str = "alice:se%40cret";
const MOVED_PORT_OFFSET: u16 = 100;

/// Starts a SOCKS5 and HTTP proxy that requires [`CREDENTIALS`], and connects only to the nodes of `pool`.
async fn start_proxy(pool: &TestPool) -> SocketAddr {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let (address, nodes) = (listener.local_addr().unwrap(), list_node_addresses(pool));
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve_tunnel(BufReader::new(socket), nodes.clone()));
        }
    });
    address
}

async fn serve_tunnel(mut client: BufReader<TcpStream>, nodes: Vec<SocketAddr>) -> std::io::Result<()> {
    let is_socks = client.fill_buf().await?.starts_with(&[5]);
    let target = if is_socks {
        read_socks_request(&mut client).await?
    } else {
        read_connect_request(&mut client).await?
    };
    let Some(address) =
        nodes.into_iter().find(|node| target == Some(format!("{PROXIED_HOST}:{}", node.port())))
    else {
        return Ok(());
    };
    let mut node = TcpStream::connect(address).await?;
    client
        .write_all(if is_socks { &[5, 0, 0, 1, 0, 0, 0, 0, 0, 0] } else { b"HTTP/1.1 200 OK\r\n\r\n" })
        .await?;
    [client.get_ref(), &node].into_iter().try_for_each(|socket| socket.set_nodelay(true))?;
    tokio::io::copy_bidirectional(&mut client, &mut node).await.map(drop)
}

/// Returns the requested `host:port`, unless it has refused the credentials.
async fn read_socks_request(client: &mut BufReader<TcpStream>) -> std::io::Result<Option<String>> {
    let read_field = async |client: &mut BufReader<TcpStream>, skipped_length: usize| {
        client.read_exact(&mut vec![0; skipped_length]).await?;
        let mut field = vec![0; client.read_u8().await?.into()];
        client.read_exact(&mut field).await.map(|_| String::from_utf8_lossy(&field).into_owned())
    };
    read_field(client, 1).await?;
    client.write_all(&[5, 2]).await?;
    let is_valid = [read_field(client, 1).await?, read_field(client, 0).await?] == ["alice", "se@cret"];
    client.write_all(&[1, u8::from(!is_valid)]).await?;
    Ok(if is_valid {
        Some(format!("{}:{}", read_field(client, 4).await?, client.read_u16().await?))
    } else {
        None
    })
}

/// As [`read_socks_request`].
async fn read_connect_request(client: &mut BufReader<TcpStream>) -> std::io::Result<Option<String>> {
    let mut request = String::new();
    while !request.ends_with("\r\n\r\n") && client.read_line(&mut request).await? > 0 {}
    if !request.contains("Proxy-Authorization: Basic YWxpY2U6c2VAY3JldA==\r\n") {
        return client.write_all(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n").await.map(|()| None);
    }
    Ok(request.split(' ').nth(1).map(String::from))
}

fn list_node_addresses(pool: &TestPool) -> Vec<SocketAddr> {
    pool.nodes().iter().map(|node| node.listen_address).collect()
}

/// Makes lab-00's admin use `proxy`, and [`PROXIED_HOST`] for every node.
fn configure_proxy(pool: &TestPool, proxy: String) {
    let hide_address =
        |address: SocketAddr| (address.to_string(), format!("{PROXIED_HOST}:{}", address.port()));
    let addresses = list_node_addresses(pool).into_iter().map(hide_address).collect();
    let path = pool.get_client_config_path(0);
    ClientConfig { proxy: Some(proxy), addresses, ..ClientConfig::load(&path).unwrap() }.save(&path).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_sends_everything_through_its_proxy() {
    let pool = TestPool::start_with_namespaces();
    let (proxy, large) = (start_proxy(&pool).await, generate_bytes(1, CHUNK_BYTES + 1));
    for scheme in ["socks5", "http"] {
        configure_proxy(&pool, format!("{scheme}://{CREDENTIALS}@{proxy}"));
        let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
        let key = Key::new("notes", scheme).unwrap();
        // A direct connection sends a datagram after three writes.
        for _ in 0..10 {
            client.put(&key, scheme).await.unwrap();
        }
        client.put(&key, large.clone()).await.unwrap();
        assert_eq!(client.records().environment().endpoint().read_statistics().sent_datagrams, 0);
        assert!(pool.run_line(0, &format!("get lab-00:notes/{scheme}")).assert_success().stdout == large);
        pool.run_line(0, &format!("user add {scheme} --lab-dir pool/lab-00")).assert_success();

        configure_proxy(&pool, format!("{scheme}://alice:wrong-password@{proxy}"));
        let output = pool.run_line(0, "--timeout 2s get lab-00:notes/a");
        assert!(!output.stderr.contains("wrong-password"), "{}", output.stderr);
        output.assert_exit_code(4);
    }
    configure_proxy(&pool, format!("ftp://{proxy}"));
    pool.run_line(0, "get lab-00:notes/a")
        .assert_failure(2, "proxy must be socks5://HOST:PORT or http://HOST:PORT");
}

#[tokio::test]
async fn an_override_reaches_only_the_node_with_the_expected_key() {
    let pool = TestPool::start();
    let (addresses, config) =
        (list_node_addresses(&pool), ClientConfig::load(&pool.get_client_config_path(0)).unwrap());
    let addresses = [(addresses[1].to_string(), addresses[2].to_string())].into();
    let client = Client::from_config(&ClientConfig { addresses, ..config }).unwrap();
    let error = client.records().get_node_status(pool.nodes()[1].id).await.unwrap_err().to_string();
    assert!(error.contains("does not hold the expected node key"), "{error}");
}

#[test]
fn one_current_node_updates_a_client_and_a_lab_directory_whose_addresses_have_all_changed() {
    let pool = TestPool::start_with_namespaces();
    pool.put_value("notes/a", "value");
    std::fs::create_dir(pool.get_path("old")).unwrap();
    for file_name in ["root.toml", "lab.toml", "client.toml", "pool.toml"] {
        std::fs::copy(pool.get_lab_directory(0).join(file_name), pool.get_path("old").join(file_name))
            .unwrap();
    }
    let move_address =
        |address: SocketAddr| SocketAddr::new(address.ip(), address.port() + MOVED_PORT_OFFSET);
    for (index, node) in pool.nodes().iter().enumerate() {
        // Each lab learns the addresses that have changed so far.
        for lab_index in 0..pool.nodes().len() {
            pool.run_line(0, &format!("user list --lab-dir pool/lab-0{lab_index}")).assert_success();
        }
        let listen_address = move_address(node.listen_address);
        pool.run_line(0, &format!("node set n00 --address {listen_address} --lab-dir pool/lab-0{index}"))
            .assert_success();
        node.kill().unwrap();
        NodeConfig { listen_address, ..NodeConfig::load(&node.directory).unwrap() }
            .save(&node.directory)
            .unwrap();
        pool.run_line(0, &format!("dev start --dir pool {}", node.name)).assert_success();
    }

    let (old_address, command) = (pool.nodes()[3].listen_address, "--config old/client.toml");
    let new_address = move_address(old_address);
    pool.run_line(0, &format!("{command} --timeout 1s get lab-00:notes/a"))
        .assert_failure(4, "jesper pool refresh");
    pool.run_line(0, &format!("{command} pool refresh {old_address}")).assert_failure(4, "cannot connect");
    pool.run_line(0, &format!("{command} pool refresh {}", old_address.ip())).assert_failure(2, "HOST:PORT");
    pool.run_line(0, &format!("{command} pool refresh {new_address}")).assert_success();
    assert_eq!(pool.run_line(0, &format!("{command} --timeout 60s get lab-00:notes/a")).into_text(), "value");

    pool.run_line(0, "user add alice --lab-dir old").assert_failure(4, "cannot reach the pool");
    pool.run_line(0, &format!("user add alice --lab-dir old --timeout 60s --bootstrap {new_address}"))
        .assert_success();
}
