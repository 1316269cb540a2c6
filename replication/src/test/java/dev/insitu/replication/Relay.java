package dev.insitu.replication;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The way from one member to another: it delays and counts, and can be cut or frozen. */
final class Relay implements AutoCloseable {
  enum State {
    OPEN,
    /** Connections are closed, and what was on its way is lost. */
    CUT,
    /** Nothing moves and nothing fails, as with a paused process. */
    FROZEN
  }

  private record Chunk(long dueNanos, byte[] bytes) {}

  interface Work {
    void run() throws IOException, InterruptedException;
  }

  final AtomicLong bytes = new AtomicLong();
  final AtomicLong sends = new AtomicLong();

  final AtomicLong datagrams = new AtomicLong();

  /** The next so many datagrams are lost. */
  final AtomicLong datagramsToLose = new AtomicLong();

  /** It is cut once it has carried so many bytes. */
  volatile long cutAfterBytes = Long.MAX_VALUE;

  private ServerSocket listener;
  private DatagramSocket datagramSocket;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final InetSocketAddress target;
  private final long delayNanos;
  private volatile State state = State.OPEN;

  Relay(InetSocketAddress target, long roundTripMs) throws IOException {
    this.target = target;
    this.delayNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMs) / 2;
    bindBoth();
    BlockingQueue<Chunk> datagramsOnTheWay = new LinkedBlockingQueue<>();
    spawn(() -> readDatagrams(datagramsOnTheWay));
    spawn(() -> passDatagrams(datagramsOnTheWay));
    spawn(
        () -> {
          while (true) {
            Socket caller = listener.accept();
            spawn(() -> connect(caller));
          }
        });
  }

  /** A port that is free for TCP may be taken for UDP. */
  private void bindBoth() throws IOException {
    while (datagramSocket == null) {
      listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
      try {
        datagramSocket = new DatagramSocket(address());
      } catch (BindException taken) {
        listener.close();
      }
    }
  }

  private void readDatagrams(BlockingQueue<Chunk> onTheWay) throws IOException {
    byte[] buffer = new byte[2048];
    try {
      while (true) {
        DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
        datagramSocket.receive(packet);
        datagrams.incrementAndGet();
        if (datagramsToLose.getAndUpdate(left -> Math.max(0, left - 1)) == 0) {
          onTheWay.add(
              new Chunk(System.nanoTime() + delayNanos, Arrays.copyOf(buffer, packet.getLength())));
        }
      }
    } finally {
      onTheWay.add(new Chunk(0, new byte[0]));
    }
  }

  private void passDatagrams(BlockingQueue<Chunk> onTheWay)
      throws IOException, InterruptedException {
    for (Chunk chunk = onTheWay.take(); chunk.bytes().length > 0; chunk = onTheWay.take()) {
      awaitTurn(chunk);
      if (state != State.CUT) {
        datagramSocket.send(new DatagramPacket(chunk.bytes(), chunk.bytes().length, target));
      }
    }
  }

  private void awaitTurn(Chunk chunk) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(chunk.dueNanos() - System.nanoTime());
    while (state == State.FROZEN) {
      Thread.sleep(10);
    }
  }

  InetSocketAddress address() {
    return new InetSocketAddress("127.0.0.1", listener.getLocalPort());
  }

  void set(State next) throws IOException {
    state = next;
    if (next == State.CUT) {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private void connect(Socket caller) throws IOException, InterruptedException {
    sockets.add(caller);
    try (caller;
        Socket callee = new Socket(target.getAddress(), target.getPort())) {
      if (state != State.CUT) {
        spawn(() -> pump(callee, caller));
        pump(caller, callee);
      }
    } finally {
      sockets.remove(caller);
    }
  }

  private void pump(Socket from, Socket to) throws IOException, InterruptedException {
    to.setTcpNoDelay(true);
    BlockingQueue<Chunk> onTheWay = new ArrayBlockingQueue<>(256);
    spawn(() -> read(from, onTheWay));
    try (to) {
      for (Chunk chunk = onTheWay.take(); chunk.bytes().length > 0; chunk = onTheWay.take()) {
        awaitTurn(chunk);
        to.getOutputStream().write(chunk.bytes());
      }
    }
  }

  private void read(Socket from, BlockingQueue<Chunk> onTheWay)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[64 << 10];
    try {
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        if (bytes.addAndGet(count) > cutAfterBytes) {
          cutAfterBytes = Long.MAX_VALUE;
          set(State.CUT);
        }
        sends.incrementAndGet();
        onTheWay.put(new Chunk(System.nanoTime() + delayNanos, Arrays.copyOf(buffer, count)));
      }
    } finally {
      onTheWay.put(new Chunk(0, new byte[0]));
    }
  }

  static void spawn(Work work) {
    Thread thread =
        new Thread(
            () -> {
              try {
                work.run();
              } catch (IOException | InterruptedException closed) {
                // That is how every connection ends.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    datagramSocket.close();
    set(State.CUT);
  }
}
