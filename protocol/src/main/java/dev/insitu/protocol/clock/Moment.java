package dev.insitu.protocol.clock;

/**
 * All of a machine's clocks, read at one instant.
 *
 * @param monotonicMs never steps, but means nothing to another process
 * @param boot names a span in which {@code bootMs} runs without a break; empty if that is unknown
 * @param bootMs a monotonic clock that all processes of the machine share
 * @param wallMs outlives a reboot, but may be set at any time
 */
public record Moment(long monotonicMs, String boot, long bootMs, long wallMs) {}
