package dev.insitu.protocol.message;

import dev.insitu.protocol.proto.CommandBody;

/**
 * A proposed change to the coordinators' replicated log. One entry holds a list of them. They are
 * declared by job, and inherited here, so that each can be named as {@code Command.Alert} is.
 */
public sealed interface Command
    extends AlertCommands, RuleCommands, SentCommands, SiteCommands, LogCommands
    permits Command.Envelope,
        AlertCommands.Published,
        AlertCommands.Counted,
        AlertCommands.Pending,
        RuleCommands.Found,
        RuleCommands.PutStream,
        RuleCommands.Recover,
        RuleCommands.Signer,
        RuleCommands.PutRule,
        RuleCommands.ActivateRule,
        RuleCommands.RefuseRule,
        RuleCommands.RuleProgress,
        RuleCommands.DeleteRule,
        RuleCommands.Refilter,
        SentCommands.Block,
        SentCommands.Outline,
        SentCommands.Fence,
        SentCommands.Sent,
        SentCommands.Known,
        SiteCommands.ListSites,
        SiteCommands.Register,
        SiteCommands.Heard,
        SiteCommands.Owed,
        SiteCommands.Settled,
        SiteCommands.Checkpoint,
        LogCommands.Restored,
        LogCommands.Secret,
        LogCommands.Witnessed,
        LogCommands.Posted,
        LogCommands.Trim {
  /** A rare command in protobuf. Its kinds are listed in {@code envelopes.proto}. */
  record Envelope(CommandBody body) implements Command {}
}
