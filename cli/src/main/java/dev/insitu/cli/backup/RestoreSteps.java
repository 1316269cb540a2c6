package dev.insitu.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.casework.backup.SplitCases;
import dev.insitu.cli.client.Nodes;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.RestoreStep;
import java.io.IOException;

/** Sends the steps of one restore. Each is safe to repeat, at any coordinator. */
record RestoreSteps(Nodes coordinators, BackupHead head, SplitCases split) {
  JsonNode send(BackupPiece piece) throws IOException, InterruptedException {
    return send(RestoreStep.newBuilder().setPiece(piece));
  }

  JsonNode send(RestoreStep.Builder step) throws IOException, InterruptedException {
    return coordinators.post("/v1/restore", step.setHead(head).build().toByteArray());
  }
}
