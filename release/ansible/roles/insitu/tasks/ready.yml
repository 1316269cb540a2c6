- name: Wait until these nodes are ready
  ansible.builtin.uri:
    url: "{{ insitu_all.scheme }}://{{ node.http }}/ready"
    ca_path: "{{ insitu_authority }}"
    use_proxy: false
  register: insitu_ready
  until: insitu_ready.status == 200
  retries: "{{ insitu_tries }}"
  delay: 2
  loop: "{{ awaited }}"
  loop_control: {loop_var: node, label: "{{ node.name }}"}
