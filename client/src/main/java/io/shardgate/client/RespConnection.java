package io.shardgate.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandler;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.RespWriter;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection to a router, with TLS, {@code AUTH} and reply framing. A subclass supplies the protocol above
 * them. Every method runs on the connection's event loop. Applications use {@link ShardgateClient} instead.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close reaches exceptionCaught or channelInactive.
public abstract class RespConnection {
    private static final int INITIAL_OUTPUT_BYTES = 4 << 10;
    private static final int RETAINED_OUTPUT_BYTES = 1 << 20;
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(512 << 10, 1 << 20);

    private final ClientSettings settings;
    private final InetSocketAddress address;
    private final RespReplyParser parser = new RespReplyParser();
    private RespWriter output = new RespWriter(INITIAL_OUTPUT_BYTES);
    private @Nullable Channel channel;
    private boolean isAuthenticating;
    private boolean isClosed;

    protected RespConnection(ClientSettings settings, InetSocketAddress address) {
        this.settings = settings;
        this.address = address;
    }

    /** Called once the connection is open and authenticated. */
    protected abstract void handleOpen();

    protected abstract void handleReply(RespReplyParser reply);

    /** Called after the replies of one socket read, and when the socket accepts output again. */
    protected abstract void handleProgress();

    /** Called exactly once. {@code errorText} starts with the router's error code, or with {@code DISCONNECTED}. */
    protected abstract void handleClose(String errorText);

    public final void openConnection(EventLoop eventLoop) {
        HostLookups.startLookup(address, settings.hostResolver)
                .thenAcceptAsync(resolved -> connectSocket(eventLoop, resolved), eventLoop);
    }

    private void connectSocket(EventLoop eventLoop, InetSocketAddress resolvedAddress) {
        if (isClosed) {
            return;
        } else if (resolvedAddress.isUnresolved()) {
            disconnectRouter("cannot resolve host=" + address.getHostString());
            return;
        }
        ChannelFuture future = new Bootstrap()
                .group(eventLoop)
                .channelFactory(settings.channelFactory)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(4 << 10, 16 << 10, 256 << 10))
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel newChannel) {
                        SSLContext sslContext = settings.getSslContext();
                        if (sslContext != null) {
                            newChannel.pipeline().addLast(new SslHandler(createSslEngine(sslContext)));
                        }
                        newChannel.pipeline().addLast(new InboundHandler());
                    }
                })
                .connect(resolvedAddress);
        if (future.cause() != null) {
            // A channel whose socket could not be created has no event loop, and cannot be closed.
            disconnectRouter(future.cause().toString());
            return;
        }
        channel = future.channel();
        future.addListener(result -> {
            if (!result.isSuccess()) {
                disconnectRouter(String.valueOf(result.cause()));
            }
        });
    }

    /** Closes the connection, and reports {@code DISCONNECTED} with {@code reason}. */
    public final void disconnectRouter(String reason) {
        closeConnection(RetryPolicy.DISCONNECTED + " " + reason);
    }

    public final InetSocketAddress getAddress() {
        return address;
    }

    /** Sends what was written to {@link #getOutput}. */
    public final void flushOutput() {
        if (output.getSize() == 0 || channel == null) {
            return;
        }
        byte[] bytes = output.toByteArray();
        if (bytes.length > RETAINED_OUTPUT_BYTES) {
            output = new RespWriter(INITIAL_OUTPUT_BYTES);
        }
        output.truncateOutput(0);
        channel.writeAndFlush(Unpooled.wrappedBuffer(bytes), channel.voidPromise());
    }

    protected final RespWriter getOutput() {
        return output;
    }

    protected final boolean isWritable() {
        return !isClosed && channel != null && channel.isWritable();
    }

    protected final void sendCommand(String... arguments) {
        output.writeArrayHeader(arguments.length);
        for (String argument : arguments) {
            output.writeBulkString(argument.getBytes(UTF_8));
        }
        flushOutput();
    }

    protected final void closeConnection(String errorText) {
        if (!isClosed) {
            isClosed = true;
            if (channel != null) {
                channel.close();
            }
            handleClose(errorText + " (router " + address.getHostString() + ":" + address.getPort() + ")");
        }
    }

    private SSLEngine createSslEngine(SSLContext sslContext) {
        SSLEngine engine = sslContext.createSSLEngine(address.getHostString(), address.getPort());
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return engine;
    }

    private final class InboundHandler extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            String password = settings.getPassword();
            isAuthenticating = password != null;
            String user = settings.getUser();
            if (password != null && user != null) {
                sendCommand("AUTH", user, password);
            } else if (password != null) {
                sendCommand("AUTH", password);
            } else {
                handleOpen();
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            parser.appendBytes(input);
            while (!isClosed && parser.parseNextReply()) {
                if (!isAuthenticating) {
                    handleReply(parser);
                } else if (parser.isError()) {
                    closeConnection(parser.readError());
                } else {
                    isAuthenticating = false;
                    handleOpen();
                }
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            handleProgress();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (isWritable()) {
                handleProgress();
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            disconnectRouter("the connection was closed");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            disconnectRouter(cause.toString());
        }
    }
}
